package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;

/** Parses messages that are nested as bytes. */
public final class Messages {
  private Messages() {}

  /** Parses bytes that a server wrote, so a failure means corruption and is unchecked. */
  public static <T> T parse(Parser<T> parser, ByteString encoded) {
    try {
      return parser.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
