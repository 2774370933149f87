package io.spatefs.namenode.removal;

import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.wire.EntryRow;

/**
 * A directory that seemed to forbid a recursive delete. The visit read it and its ancestors at
 * different times, so only a proof at one instant can deny the delete (D3).
 */
public final class Obstacle {
  final SubtreeNode node;

  /** The part of the directory that had the offending entry. */
  final EntryRow fragment;

  /** The first name of the page that had the offending entry. */
  final Name start;

  int failedProofCount;

  Obstacle(SubtreeNode node, EntryRow fragment, Name start) {
    this.fragment = fragment;
    this.node = node;
    this.start = start;
  }

  public int getFailedProofCount() {
    return failedProofCount;
  }
}
