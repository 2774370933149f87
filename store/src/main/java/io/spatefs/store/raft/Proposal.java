package io.spatefs.store.raft;

/** Follows one proposed log entry. Its methods run on the loop. */
public interface Proposal {
  /** A quorum has synced the entry. */
  default void onCommitted() {}

  void onApplied();

  /** This replica will not report the entry as applied. It may still commit. */
  default void onAbandoned() {}
}
