package io.spatefs.client;

import io.spatefs.protocol.wire.Status;

/** The service was overloaded or unreachable until the deadline. The operation had no effect. */
public final class RetryableException extends SpateException {
  private static final long serialVersionUID = 1;

  RetryableException(Status status, String message) {
    super(status, message);
  }
}
