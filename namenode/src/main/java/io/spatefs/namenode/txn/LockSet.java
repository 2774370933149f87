package io.spatefs.namenode.txn;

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
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.EntryRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The entry locks of one transaction. Taking one also invalidates the entry's copies (C1). */
final class LockSet implements EntryLocks {
  private final OwnerTransaction holder;
  private final OwnedPartition partition;
  private final List<EntryKey> keys = new ArrayList<>();

  /**
   * The entries whose other writers wait for the end of this transaction's next run. A run that
   * wounds the holder of a second entry is woken for that too.
   */
  private final List<EntryKey> wokenKeys = new ArrayList<>();

  /**
   * For each locked entry, the waiter of the invalidation of its directory's listings. Pages that
   * are shared later omit the locked name. Invalidating those too would never end for two
   * directories.
   */
  private Map<EntryKey, Waiter> listingInvalidations = Map.of();

  LockSet(OwnerTransaction holder, OwnedPartition partition) {
    this.holder = holder;
    this.partition = partition;
  }

  @Override
  public void lockEntry(EntryRow directory, Name name) {
    lock(new EntryKey(directory.getId(), name), Lock.Mode.WRITE);
  }

  @Override
  public void lockSubtree(EntryRow directory, Name name) {
    lock(new EntryKey(directory.getId(), name), Lock.Mode.BARRIER);
  }

  @Override
  public void beginSubtreeLock(EntryRow directory, Name name) {
    beginLock(new EntryKey(directory.getId(), name), Lock.Mode.BARRIER);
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
    awaitGrants(writes, invalidateGrants(writes));
    invalidateSharers(writes, mode);
  }

  /**
   * Like {@link #prepareWrites}, for writes whose decision waits for a commit. That overlaps the
   * invalidation of their grants, unless they have sharers. Returns whether it is still pending.
   */
  boolean beginWrites(WriteSet writes, Lock.@Nullable Mode mode) {
    WaitList invalidation = invalidateGrants(writes);
    if (invalidation != null && hasSharers(writes)) {
      awaitGrants(writes, invalidation);
    }
    invalidateSharers(writes, mode);
    return invalidation != null;
  }

  private boolean hasSharers(WriteSet writes) {
    SharerTable sharers = partition.getSharers();
    return writes.getEntries().stream()
        .map(WriteSet.EntryWrite::getKey)
        .anyMatch(
            key ->
                sharers.isShared(key)
                    || sharers.isShared(new EntryKey(key.directoryId(), Name.LISTING)));
  }

  private void invalidateSharers(WriteSet writes, Lock.@Nullable Mode mode) {
    WaitList invalidation = null;
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      if (write.reachable()) {
        WaitList started = startInvalidation(write.getKey(), mode);
        invalidation = invalidation != null ? invalidation : started;
      }
    }
    holder.awaitIfPresent(invalidation);
  }

  /** Returns the list in which to wait for the grants that {@code writes} outdate (M1), or null. */
  @Nullable WaitList invalidateGrants(WriteSet writes) {
    GrantTable grants = partition.getGrants();
    holder.awaitIfPresent(grants.findTakeoverQueue());
    return grants.invalidateWrites(
        writes, holder.getCacheRequest(), holder.getRequestClass() == RequestClass.PEER);
  }

  /**
   * Suspends on any {@code invalidation}. Sharers keep their copies meanwhile, so a frozen client
   * delays the write and not the traffic below the entry.
   */
  private void awaitGrants(WriteSet writes, @Nullable WaitList invalidation) {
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
    listingInvalidations = Map.of();
  }

  /** Must be called after each run, and when the transaction leaves its partition. */
  void endRun() {
    if (!wokenKeys.isEmpty()) {
      List<EntryKey> ended = List.copyOf(wokenKeys);
      wokenKeys.clear();
      ended.forEach(partition.getLocks()::endWriterRun);
    }
  }

  /** Returns the list in which to wait for an invalidation, or null if {@code key} has no copy. */
  private @Nullable WaitList startInvalidation(EntryKey key, Lock.@Nullable Mode mode) {
    SharerTable sharers = partition.getSharers();
    Lock lock = awaitLockable(key);
    if (lock == null && key.directoryId() == HardLinks.INODE_DIRECTORY_ID) {
      invalidateInode(key);
    }
    holder.awaitIfPresent(sharers.ping(key));
    WaitList entryInvalidation = sharers.invalidate(key);
    Waiter earlier = listingInvalidations.isEmpty() ? null : listingInvalidations.get(key);
    WaitList listingInvalidation =
        earlier != null && earlier.isDone()
            ? null
            : sharers.invalidate(new EntryKey(key.directoryId(), Name.LISTING));
    WaitList invalidation = entryInvalidation != null ? entryInvalidation : listingInvalidation;
    if (mode != null || invalidation != null) {
      assignLock(key, mode == null ? Lock.Mode.WRITE : mode);
      if (listingInvalidation != null && earlier == null) {
        Waiter completion = new Waiter(() -> {});
        listingInvalidation.add(completion);
        if (listingInvalidations.isEmpty()) {
          listingInvalidations = new HashMap<>();
        }
        listingInvalidations.put(key, completion);
      }
      if (entryInvalidation != null) {
        partition.getLocks().recordInvalidation(key);
      }
    }
    return invalidation;
  }

  /** Returns the lock of {@code key} if this transaction has it, and null if nobody has. */
  private @Nullable Lock awaitLockable(EntryKey key) {
    holder.awaitIfPresent(partition.getSharers().findTakeoverQueue());
    Lock lock = partition.getLocks().find(key.directoryId(), key.name());
    if (lock != null && lock.blocks(holder, Lock.Mode.WRITE)) {
      throw suspendAsWriter(key);
    }
    return lock;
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
            key, holder.getPriority(), wounds, holder.createWaiter(), () -> wokenKeys.add(key));
    return new Suspension();
  }
}
