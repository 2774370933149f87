package io.spatefs.bench.workload;

/** An endless sequence of dependent operations. */
public interface Worker {
  /** Called when the operation is about to be sent, after the previous step has been checked. */
  Step createNextStep();

  /** Forgets the worker's own entries, whose state is unknown after a wrong or missing answer. */
  default void reset() {}
}
