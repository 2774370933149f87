package io.spatefs.protocol;

import java.util.zip.CRC32C;

/** Maps directories to partitions, and partitions to shards and deployments. */
public final class Partitioning {
  public static final int MAX_PARTITION_COUNT = 1 << 16;

  /** Holds the root's own entry and its children. */
  public static final int ROOT_PARTITION = 0;

  private Partitioning() {}

  /** Returns the child partition of a directory that starts a group at {@code directory}. */
  public static int hashDirectory(SpatePath directory, int partitionCount) {
    if (directory.isRoot()) {
      return ROOT_PARTITION;
    }
    return hashChecksum(directory.computeChecksum(), partitionCount);
  }

  /** Like {@link #hashDirectory}, for the canonical form of a valid path other than the root. */
  public static int hashEncodedDirectory(byte[] directory, int partitionCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(directory);
    return hashChecksum((int) checksum.getValue(), partitionCount);
  }

  /** Like {@link #hashDirectory}, for a result of {@link SpatePath#continueChecksum}. */
  public static int hashChecksum(int checksum, int partitionCount) {
    // A CRC is linear, so multiply to spread similar paths.
    long hash = (checksum * 0x9E3779B97F4A7C15L) >>> 32;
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
