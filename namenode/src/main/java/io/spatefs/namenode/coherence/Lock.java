package io.spatefs.namenode.coherence;

import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;

/** A lock on one entry, in its owner's memory. It excludes other writers and stops sharing (C1). */
public final class Lock {
  /** What a lock blocks besides writers and sharing. Each mode includes the previous one. */
  public enum Mode {
    WRITE,
    /** Also blocks the owner's lookups, so that no operation resolves through the entry. */
    BARRIER,
    /** Also blocks the owner's listings: another instance may decide the entry at any time. */
    IN_DOUBT
  }

  final WaitList readers = new WaitList();
  LockHolder holder;
  Mode mode = Mode.WRITE;

  /** Orders the locks of a partition that are in doubt. 0 for the others. */
  long inDoubtSequence;

  /** The entry had copies when it was locked, so readers were served last and writers go next. */
  boolean writersFirst;

  Lock(LockHolder holder) {
    this.holder = holder;
  }

  /**
   * Returns whether this lock has at least {@code minMode} and a holder other than {@code other}.
   */
  public boolean blocks(LockHolder other, Mode minMode) {
    return holder != other && mode.compareTo(minMode) >= 0;
  }

  /** Wounds the holder unless it wins against {@code priority}. */
  public void contest(long priority) {
    if (priority != LockHolder.NO_PRIORITY && priority <= holder.getPriority()) {
      holder.wound();
    }
  }

  /** Wakes {@code waiter}, a reader whose operation has {@code priority}, at the release. */
  public void await(Waiter waiter, long priority) {
    readers.add(waiter);
    contest(priority);
  }
}
