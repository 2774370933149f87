package io.spatefs.namenode.procedure;

import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;

/** Receives every mutation that this instance decides, before it is durable. */
public interface AuditLog {
  AuditLog DISABLED = (_, _, _, _, _) -> {};

  /**
   * {@code pathCurrent} is false if the request's path no longer leads to the file that it wrote.
   */
  void record(
      long timeMicros,
      Principal principal,
      ClientRequest request,
      boolean pathCurrent,
      Status status);
}
