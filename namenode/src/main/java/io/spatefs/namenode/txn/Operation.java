package io.spatefs.namenode.txn;

/**
 * A rule of the file system, with a result of type {@code R}. It may run many times, and keeps no
 * state between runs. Only the writes of the run that returns last take effect.
 */
public interface Operation<R> {
  /** Throws an {@link OperationException} to fail without any effect. */
  R run(Transaction transaction);

  /**
   * Returns whether the operation is a mutation that looks for work, and may run twice if it finds
   * none. A run without writes then stores no outcome, and so needs no commit.
   */
  default boolean isPoll() {
    return false;
  }

  /** Returns whether a read replica may run the operation. */
  default boolean isReplicaRead() {
    return false;
  }
}
