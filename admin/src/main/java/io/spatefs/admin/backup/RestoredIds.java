package io.spatefs.admin.backup;

import static com.google.common.base.Preconditions.checkState;

import io.spatefs.protocol.Partitioning;

/**
 * Moves a partition's id counter past the ids that were allocated after the backup. A client that
 * outlives the restore still holds those, with validly signed handles. See journal/restored-ids.md.
 */
final class RestoredIds {
  private static final long MIN_SKIPPED_COUNT = 1L << 34;

  /** The random cluster id adds less than this, which separates restores of the same backup. */
  private static final long OFFSET_RANGE = 1L << 36;

  private static final long MAX_ID_COUNT =
      Long.MAX_VALUE / Partitioning.MAX_PARTITION_COUNT - OFFSET_RANGE;

  private RestoredIds() {}

  static long computeIdCount(long savedIdCount, long clusterId) {
    long idCount = savedIdCount + MIN_SKIPPED_COUNT + Math.floorMod(clusterId, OFFSET_RANGE);
    checkState(
        idCount <= MAX_ID_COUNT,
        "the restored id_count would be %s; the maximum is %s",
        idCount,
        MAX_ID_COUNT);
    return idCount;
  }
}
