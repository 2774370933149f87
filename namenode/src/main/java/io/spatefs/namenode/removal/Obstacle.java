package io.spatefs.namenode.removal;

import io.spatefs.namenode.cache.Name;

/**
 * A directory that seemed to forbid a recursive delete. The visit read it and its ancestors at
 * different times, so only a proof at one instant can deny the delete (D3).
 */
public final class Obstacle {
  final SubtreeNode node;

  /** The first name of the page that had the offending entry. */
  final Name start;

  int failedProofCount;

  Obstacle(SubtreeNode node, Name start) {
    this.node = node;
    this.start = start;
  }
}
