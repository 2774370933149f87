package io.spatefs.namenode.cache;

import io.spatefs.namenode.wait.WaitList;

/** A read of one directory that is in flight to the store or to the owner. Compared by identity. */
public final class Fetch {
  /** The limit in the key of a {@link NameScan}. */
  static final int NAME_SCAN_LIMIT = -1;

  /** The limit in the key of a read that the owner may answer without sharing the entry. */
  static final int OPTIONAL_COPY_LIMIT = -2;

  /** Reads the entry {@code name} if {@code limit} is 0, else a range that starts at it. */
  public record Key(Name name, int limit) {}

  private final Key key;
  private final long minSequence;
  private final WaitList waiters = new WaitList();

  Fetch(Key key, long minSequence) {
    this.key = key;
    this.minSequence = minSequence;
  }

  public Key getKey() {
    return key;
  }

  /** Returns the last commit that the result is certain to include. */
  long getMinSequence() {
    return minSequence;
  }

  WaitList getWaiters() {
    return waiters;
  }
}
