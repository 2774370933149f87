package io.spatefs.namenode.grant;

import java.time.Duration;

/**
 * Tells whether a key or a directory changes so often that grants would only delay its writers. It
 * counts <i>conflicts</i>: changes of what another cache than the writer's has asked for since the
 * previous change. A writer releases its own copies, so they cost nothing however often it writes.
 */
final class ChangeRate {
  /** A longer pause ends a burst of conflicts. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(250).toNanos();

  private static final int HOT_CONFLICT_COUNT = 16;

  private long lastConflictNanos;
  private int conflictCount;

  /** The first cache that has asked since the last change, or 0, and whether another one has. */
  private long firstReaderId;

  private boolean multipleReaders;

  /** The cache that has made the last {@link #consecutiveChangeCount} changes, or 0. */
  private long lastWriterId;

  private int consecutiveChangeCount;

  /**
   * Records that {@code cacheId} asks for a grant. Returns false while the conflicts are frequent,
   * unless that cache causes them all.
   */
  boolean admitReader(long cacheId, long nowNanos) {
    if (firstReaderId == 0) {
      firstReaderId = cacheId;
    }
    multipleReaders |= cacheId != firstReaderId;
    return conflictCount < HOT_CONFLICT_COUNT
        || !isInBurst(nowNanos)
        || (cacheId == lastWriterId && consecutiveChangeCount == HOT_CONFLICT_COUNT);
  }

  boolean hasHadConflict() {
    return conflictCount > 0;
  }

  /** {@code cacheId} is that of the writer, or 0. */
  void recordChange(long cacheId, long nowNanos) {
    if (multipleReaders || (firstReaderId != 0 && firstReaderId != cacheId)) {
      conflictCount = isInBurst(nowNanos) ? Math.min(conflictCount + 1, HOT_CONFLICT_COUNT) : 1;
      lastConflictNanos = nowNanos;
    }
    consecutiveChangeCount =
        cacheId == lastWriterId ? Math.min(consecutiveChangeCount + 1, HOT_CONFLICT_COUNT) : 1;
    lastWriterId = cacheId;
    firstReaderId = 0;
    multipleReaders = false;
  }

  /** The wait for an invalidation is no pause, or a slow holder could throttle a writer forever. */
  void recordWait(long startNanos, long nowNanos) {
    if (isInBurst(startNanos)) {
      lastConflictNanos = nowNanos;
    }
  }

  boolean isInBurst(long nanos) {
    return conflictCount > 0 && nanos - lastConflictNanos < MAX_GAP_NANOS;
  }
}
