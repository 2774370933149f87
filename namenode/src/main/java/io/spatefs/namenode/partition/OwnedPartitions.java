package io.spatefs.namenode.partition;

import org.jspecify.annotations.Nullable;

/** The partitions that this instance owns. */
public interface OwnedPartitions {
  /** Returns the partition if it is serving or draining. Its cache is valid in both states. */
  @Nullable OwnedPartition getOwned(int partition);

  @Nullable OwnedPartition getServing(int partition);

  /** Drops all state of {@code partition}, and acquires it again if it is still assigned. */
  void abandon(int partition);
}
