package io.spatefs.namenode.operation;

/** Ends a run of a task that has to wait. The task runs again from the start when it is woken. */
final class Suspension extends RuntimeException {
  private static final long serialVersionUID = 1;

  Suspension() {
    super(null, null, false, false);
  }
}
