package io.spatefs.simulation.runtime;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;

/** Formats messages for the trace. */
final class TraceFormat {
  private TraceFormat() {}

  static String formatMessage(Object message) {
    return message instanceof MessageOrBuilder protobuf
        ? TextFormat.printer().emittingSingleLine(true).printToString(protobuf)
        : message.toString();
  }
}
