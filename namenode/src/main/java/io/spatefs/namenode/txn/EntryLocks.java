package io.spatefs.namenode.txn;

import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.wire.EntryRow;

/** The explicit locks of a {@link Transaction}. */
public interface EntryLocks {
  /**
   * Locks an entry of the transaction's partition until the transaction ends or loses a conflict.
   * Writes need no such call. It serves to keep the result of a call or of a store read valid.
   */
  void lockEntry(EntryRow directory, Name name);

  /** Like {@link #lockEntry}. No other operation resolves a path through the entry meanwhile. */
  void lockSubtree(EntryRow directory, Name name);

  /**
   * Like {@link #lockSubtree}, but may return while other instances still have copies of the entry.
   * A write of the entry waits for their invalidation.
   */
  default void beginSubtreeLock(EntryRow directory, Name name) {
    lockSubtree(directory, name);
  }
}
