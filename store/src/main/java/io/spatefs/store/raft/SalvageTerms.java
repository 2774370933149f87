package io.spatefs.store.raft;

import java.time.Instant;

/**
 * The upper half of a term numbers the shard's salvages. A salvaged shard thus reuses no term of
 * its lost disks, and a replica that has missed the salvage is recognized by its term.
 */
public final class SalvageTerms {
  private static final long ORIGIN_SECONDS = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

  /** Leaves numbers for later salvages if a clock is far ahead. */
  private static final long MAX_ELAPSED_SECONDS = Integer.MAX_VALUE - (1 << 20);

  private SalvageTerms() {}

  static long getSalvageNumber(long term) {
    return term >> Integer.SIZE;
  }

  /** Only {@code time} separates this salvage from an earlier one whose disks are all lost. */
  static long computeSalvageTerm(long term, Instant time) {
    long elapsedSeconds = Math.min(time.getEpochSecond() - ORIGIN_SECONDS, MAX_ELAPSED_SECONDS);
    return Math.max(getSalvageNumber(term) + 1, elapsedSeconds) << Integer.SIZE;
  }

  /**
   * Returns whether a replica with {@code term} and {@code lastLogIndex} may have applied entries
   * that a salvage before {@code otherTerm} has discarded. Raft cannot repair such a replica.
   */
  public static boolean hasMissedSalvage(long term, long lastLogIndex, long otherTerm) {
    return lastLogIndex > 0 && getSalvageNumber(term) < getSalvageNumber(otherTerm);
  }
}
