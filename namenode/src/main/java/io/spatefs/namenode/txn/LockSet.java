package io.spatefs.namenode.txn;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.coherence.LockTable;
import io.spatefs.namenode.coherence.SharerTable;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.grant.GrantTable;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.resolve.RequestClass;
import io.spatefs.namenode.wait.Suspension;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SessionKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entry locks of one transaction. Taking one also invalidates the entry's copies (C1). */
final class LockSet {
  private final OwnerTransaction holder;
  private final OwnedPartition partition;
  private final List<EntryKey> keys = new ArrayList<>();

  /** The entry whose other writers wait for the end of this transaction's next run. */
  private @Nullable EntryKey wokenKey;

  LockSet(OwnerTransaction holder, OwnedPartition partition) {
    this.holder = holder;
    this.partition = partition;
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /**
   * Returns only if the transaction may apply {@code writes} in this run: no one else has their
   * locks, and no sharer or client cache has them or a listing of their directories.
   *
   * @param mode the lock to hold in any case, or null to lock only what has to be waited for
   */
  void prepareWrites(WriteSet writes, Lock.@Nullable Mode mode) {
    awaitRangeLocks(writes);
    invalidateGrants(writes);
    WaitList invalidation = null;
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      if (write.reachable()) {
        WaitList started = startInvalidation(write.getKey(), mode);
        invalidation = invalidation != null ? invalidation : started;
      }
    }
    holder.awaitIfPresent(invalidation);
    WaitList fences = partition.getSharers().findFenceQueue();
    if (fences != null && writes.getEntries().stream().anyMatch(this::changesPrecondition)) {
      throw holder.suspendOn(fences);
    }
  }

  /**
   * Suspends while a client cache has a grant that {@code writes} outdate (M1). Sharers keep their
   * copies meanwhile, so a frozen client delays the write and not the traffic below the entry.
   */
  private void invalidateGrants(WriteSet writes) {
    GrantTable grants = partition.getGrants();
    holder.awaitIfPresent(grants.findTakeoverQueue());
    WaitList invalidation =
        grants.invalidateWrites(
            writes, holder.getCacheRequest(), holder.getRequestClass() == RequestClass.PEER);
    if (invalidation == null) {
      return;
    }
    // The locks stop new grants, with which a client could cause a second wait.
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      if (write.reachable()) {
        awaitLockable(write.getKey());
        assignLock(write.getKey(), Lock.Mode.WRITE);
      }
    }
    throw holder.suspendOn(invalidation);
  }

  /**
   * Returns whether another instance's mutation may rely on a copy of the entry that {@code write}
   * replaces: a directory, an inode or a lock session (L10).
   */
  private boolean changesPrecondition(WriteSet.EntryWrite write) {
    long directoryId = write.directory().getId();
    if (directoryId == SessionKeys.DIRECTORY_ID) {
      return write.name().bytes()[0] == SessionKeys.LOCK_SESSION_TAG;
    }
    if (directoryId == HardLinks.INODE_DIRECTORY_ID) {
      return true;
    }
    CachedEntry replaced = partition.openDirectory(write.directory()).get(write.name());
    return write.reachable()
        && (replaced == null
            || (replaced.exists() && EntryRows.isDirectory(replaced.getEncoded())));
  }

  void lock(EntryKey key, Lock.Mode mode) {
    holder.awaitIfPresent(startInvalidation(key, mode));
  }

  /** Like {@link #lock}, but returns while the copies are still being invalidated. */
  void beginLock(EntryKey key, Lock.Mode mode) {
    startInvalidation(key, mode);
  }

  void releaseAll() {
    keys.forEach(key -> partition.getLocks().release(key, holder));
    keys.clear();
  }

  /** Must be called after each run, and when the transaction leaves its partition. */
  void endRun() {
    EntryKey key = wokenKey;
    if (key != null) {
      wokenKey = null;
      partition.getLocks().endWriterRun(key);
    }
  }

  /** Suspends while a listing has locked one of {@code writes}. It may wait for entry locks. */
  private void awaitRangeLocks(WriteSet writes) {
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      WaitList queue =
          partition.getRangeReads().findWriterQueue(write.directory().getId(), write.name());
      if (queue != null) {
        holder.releaseLocks();
        throw holder.suspendOn(queue);
      }
    }
  }

  /** Returns the list in which to wait for an invalidation, or null if {@code key} has no copy. */
  private @Nullable WaitList startInvalidation(EntryKey key, Lock.@Nullable Mode mode) {
    SharerTable sharers = partition.getSharers();
    awaitLockable(key);
    if (key.directoryId() == HardLinks.INODE_DIRECTORY_ID && !keys.contains(key)) {
      invalidateInode(key);
    }
    holder.awaitIfPresent(sharers.ping(key));
    WaitList entryInvalidation = sharers.invalidate(key);
    WaitList listingInvalidation =
        sharers.invalidate(new EntryKey(key.directoryId(), Name.LISTING));
    WaitList invalidation = entryInvalidation != null ? entryInvalidation : listingInvalidation;
    if (mode != null || invalidation != null) {
      assignLock(key, mode == null ? Lock.Mode.WRITE : mode);
      if (entryInvalidation != null) {
        partition.getLocks().recordInvalidation(key);
      }
    }
    return invalidation;
  }

  private void awaitLockable(EntryKey key) {
    holder.awaitIfPresent(partition.getSharers().findTakeoverQueue());
    Lock lock = partition.getLocks().find(key.directoryId(), key.name());
    if (lock != null && lock.blocks(holder, Lock.Mode.WRITE)) {
      throw suspendAsWriter(key);
    }
  }

  private void assignLock(EntryKey key, Lock.Mode mode) {
    partition.getLocks().assign(key, holder, mode);
    if (!keys.contains(key)) {
      keys.add(key);
    }
  }

  /**
   * Suspends if the inode has copies. Their invalidation holds the lock, and not this transaction,
   * which could keep it while its next run waits for a frozen peer (H3).
   */
  private void invalidateInode(EntryKey key) {
    WaitList invalidation = partition.getSharers().invalidate(key);
    if (invalidation != null) {
      LockTable locks = partition.getLocks();
      LockHolder invalidationHolder = LockHolder.createUnabortable();
      locks.assign(key, invalidationHolder, Lock.Mode.WRITE);
      locks.recordInvalidation(key);
      invalidation.add(new Waiter(() -> locks.release(key, invalidationHolder)));
      throw suspendAsWriter(key);
    }
  }

  private Suspension suspendAsWriter(EntryKey key) {
    boolean wounds = holder.getWaitPriority() != LockHolder.NO_PRIORITY;
    partition
        .getLocks()
        .awaitWritable(
            key, holder.getPriority(), wounds, holder.createWaiter(), () -> wokenKey = key);
    return new Suspension();
  }
}
