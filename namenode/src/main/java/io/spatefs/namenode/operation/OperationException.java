package io.spatefs.namenode.operation;

import io.spatefs.protocol.wire.Status;

/** Ends a task with an error status. Thrown only before the task has written anything. */
final class OperationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final Status status;
  final String detail;

  OperationException(Status status) {
    this(status, "");
  }

  OperationException(Status status, String detail) {
    super(detail, null, false, false);
    this.status = status;
    this.detail = detail;
  }
}
