package io.spatefs.client;

import io.spatefs.protocol.wire.Status;

/** A final error, such as {@code NOT_FOUND}. The operation had no effect. */
public final class OperationFailedException extends SpateException {
  private static final long serialVersionUID = 1;

  public OperationFailedException(Status status, String message) {
    super(status, message);
  }
}
