package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entry locks of one owned partition. */
public final class LockTable {
  private final Long2ObjectMap<DirectoryLocks> directories = new Long2ObjectOpenHashMap<>(1);

  private final PartitionCache cache;

  private static final class DirectoryLocks {
    final NavigableMap<Name, Lock> locks = new TreeMap<>();
    final WaitList listers = new WaitList();
    final WaitList laterIntents = new WaitList();
    int inDoubtCount;
  }

  public LockTable(PartitionCache cache) {
    this.cache = cache;
  }

  public @Nullable Lock find(long directoryId, Name name) {
    DirectoryLocks directory = directories.isEmpty() ? null : directories.get(directoryId);
    return directory == null ? null : directory.locks.get(name);
  }

  /** Returns a lock in {@code [start, end)} with at least {@code minMode}, if there is one. */
  public @Nullable Lock findInRange(long directoryId, Name start, Name end, Lock.Mode minMode) {
    DirectoryLocks directory = directories.get(directoryId);
    if (directory == null || (minMode == Lock.Mode.IN_DOUBT && directory.inDoubtCount == 0)) {
      return null;
    }
    for (Lock lock : directory.locks.subMap(start, end).values()) {
      if (lock.mode.compareTo(minMode) >= 0) {
        return lock;
      }
    }
    return null;
  }

  /**
   * Creates the lock of {@code key}, or passes an existing one to {@code holder}, and raises its
   * mode to at least {@code mode}.
   */
  public void assign(EntryKey key, LockHolder holder, Lock.Mode mode) {
    DirectoryLocks directory =
        directories.computeIfAbsent(key.directoryId(), _ -> new DirectoryLocks());
    Lock lock = directory.locks.computeIfAbsent(key.name(), _ -> new Lock(holder));
    lock.holder = holder;
    if (mode.compareTo(lock.mode) > 0) {
      lock.mode = mode;
      cache.requireLookup(key);
      directory.inDoubtCount += mode == Lock.Mode.IN_DOUBT ? 1 : 0;
    }
  }

  /** Releases the lock of {@code key} if {@code holder} has it. */
  public void release(EntryKey key, LockHolder holder) {
    Lock lock = find(key.directoryId(), key.name());
    if (lock == null || lock.holder != holder) {
      return;
    }
    DirectoryLocks directory = directories.get(key.directoryId());
    directory.locks.remove(key.name());
    if (directory.locks.isEmpty()) {
      directories.remove(key.directoryId());
    }
    lock.waiters.wakeAll();
    if (lock.mode == Lock.Mode.IN_DOUBT && --directory.inDoubtCount == 0) {
      directory.listers.wakeAll();
      directory.laterIntents.wakeAll();
    }
  }

  /** Wakes every waiter, when the partition is no longer owned. */
  public void close() {
    directories
        .values()
        .forEach(directory -> directory.locks.values().forEach(lock -> lock.waiters.wakeAll()));
  }

  /** Wakes a listing once no entry of the directory is in doubt. One must be in doubt now. */
  public void awaitListable(long directoryId, Waiter waiter) {
    directories.get(directoryId).listers.add(waiter);
  }

  /**
   * Returns the list in which an intent must wait before it puts an entry in doubt, or null. A
   * stream of renames into a directory would otherwise starve its listings.
   */
  public @Nullable WaitList findIntentQueue(long directoryId) {
    DirectoryLocks directory = directories.get(directoryId);
    return directory == null || directory.listers.isEmpty() ? null : directory.laterIntents;
  }
}
