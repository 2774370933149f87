package io.spatefs.store.raft;

/**
 * The upper half of a term counts the shard's salvages. A salvaged shard thus reuses no term of its
 * lost disks, and a replica that has missed the salvage is recognized by its term.
 */
public final class SalvageTerms {
  private SalvageTerms() {}

  static long getSalvageCount(long term) {
    return term >> Integer.SIZE;
  }

  static long computeSalvageTerm(long term) {
    return (getSalvageCount(term) + 1) << Integer.SIZE;
  }

  /**
   * Returns whether a replica with {@code term} and {@code lastLogIndex} may have applied entries
   * that a salvage before {@code otherTerm} has discarded. Raft cannot repair such a replica.
   */
  public static boolean hasMissedSalvage(long term, long lastLogIndex, long otherTerm) {
    return lastLogIndex > 0 && getSalvageCount(term) < getSalvageCount(otherTerm);
  }
}
