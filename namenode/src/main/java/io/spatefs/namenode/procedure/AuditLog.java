package io.spatefs.namenode.procedure;

import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReplyOrBuilder;
import io.spatefs.protocol.wire.ClientRequest;

/** Receives every mutation that this instance decides or refuses for good. */
public interface AuditLog {
  AuditLog DISABLED = (_, _) -> {};

  /** How far a mutation has come. */
  enum Stage {
    /** It is decided, but takes effect only if its commit succeeds. */
    PENDING,
    /** Its status is final. */
    COMPLETED,
    /** A retry has received its stored outcome. */
    REPEATED
  }

  /**
   * {@code pathCurrent} is false if the request's path may not lead to the file that it changed.
   */
  record Event(
      long timeMicros,
      Principal principal,
      ClientRequest request,
      boolean pathCurrent,
      ClientReplyOrBuilder reply) {}

  void record(Event event, Stage stage);
}
