package io.spatefs.namenode.txn;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Step;

/** The parts of a {@link Transaction} that write to other partitions. */
public interface RemoteSteps {
  /** Declares that the errors of later steps hold for every version of {@code entry}. */
  void ignoreVersion(CachedEntry entry);

  /** Returns whether a step's error was discarded because an entry that led to it had changed. */
  boolean hasDiscardedStepError();

  /**
   * Runs {@code step} in another partition, as a part of this transaction, and returns its reply or
   * throws its error. The entries in {@link Transaction#getWrites} are locked first. The step must
   * be equal in every run, and may depend only on entries that it writes.
   */
  PartitionReply prepareStep(int partition, Step step);

  /**
   * Waits while this instance has its share of steps outstanding in {@code partition}. {@link
   * #prepareStep} does so itself, unless the operation has taken a lock before.
   */
  default void awaitStepCapacity(int partition) {}
}
