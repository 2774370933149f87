package io.spatefs.fuse.file;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.spatefs.fuse.libfuse.Request;

/**
 * Counts each user's changes in progress. About as many start during one publication, and each of
 * them would wait for half of it on average. See journal/concurrent-mutations.md.
 */
public final class RunningChanges {
  /** From this count on, the changes together would wait longer than the writer. */
  private static final int MIN_CONTENDED_COUNT = 2;

  private final Multiset<Integer> uids = ConcurrentHashMultiset.create();

  void addChange(Request request) {
    int uid = request.getThread().uid();
    uids.add(uid);
    request.addCompletionListener(() -> uids.remove(uid));
  }

  /** Returns whether a write of {@code uid} should wait for its publication, to spare others. */
  public boolean isContended(int uid) {
    return uids.count(uid) >= MIN_CONTENDED_COUNT;
  }
}
