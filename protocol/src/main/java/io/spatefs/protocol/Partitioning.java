package io.spatefs.protocol;

/** Maps directories to partitions, and partitions to shards and deployments. */
public final class Partitioning {
  public static final int MAX_PARTITION_COUNT = 1 << 16;

  /** Holds the root's own entry and its children. */
  public static final int ROOT_PARTITION = 0;

  private Partitioning() {}

  /** Returns the child partition of a directory that was created at {@code directory}. */
  public static int hashDirectory(SpatePath directory, int partitionCount) {
    if (directory.isRoot()) {
      return ROOT_PARTITION;
    }
    // A CRC is linear, so multiply to spread similar paths.
    long hash = (directory.computeChecksum() * 0x9E3779B97F4A7C15L) >>> 32;
    return (int) ((hash * partitionCount) >>> 32);
  }

  /** Returns which of {@code rangeCount} contiguous ranges contains {@code partition}. */
  public static int getRangeIndex(int partition, int partitionCount, int rangeCount) {
    return (int) ((long) partition * rangeCount / partitionCount);
  }

  /** Returns the first partition of a range, or {@code partitionCount} for {@code rangeCount}. */
  public static int getRangeStart(int rangeIndex, int partitionCount, int rangeCount) {
    return (int) (((long) rangeIndex * partitionCount + rangeCount - 1) / rangeCount);
  }
}
