package io.spatefs.protocol;

import io.spatefs.protocol.wire.Status;

/** Classifies statuses, on which clients and namenodes must agree. */
public final class Statuses {
  private Statuses() {}

  /** Returns whether {@code status} is a refusal that a later attempt may not get. */
  public static boolean isRetryable(Status status) {
    return status == Status.NOT_OWNER
        || status == Status.OVERLOADED
        || status == Status.UNAVAILABLE
        || status == Status.STATUS_UNSPECIFIED;
  }
}
