package io.spatefs.namenode.wait;

/** Ends a run of an operation that has to wait. It runs again from the start when it is woken. */
public final class Suspension extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Suspension() {
    super(null, null, false, false);
  }
}
