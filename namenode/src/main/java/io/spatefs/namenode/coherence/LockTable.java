package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entry locks of one owned partition. */
public final class LockTable {
  private final Long2ObjectMap<DirectoryLocks> directories = new Long2ObjectOpenHashMap<>(1);

  private final Map<EntryKey, WriterQueue> writerQueues = new LinkedHashMap<>();
  private final PartitionCache cache;
  private long lastInDoubtSequence;

  private static final class DirectoryLocks {
    final NavigableMap<Name, Lock> locks = new TreeMap<>();
    final WaitList listers = new WaitList();
    final WaitList laterIntents = new WaitList();

    /** The locks in doubt, by {@link Lock#inDoubtSequence}. */
    final NavigableMap<Long, Lock> inDoubt = new TreeMap<>();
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
    if (directory == null || (minMode == Lock.Mode.IN_DOUBT && directory.inDoubt.isEmpty())) {
      return null;
    }
    for (Lock lock : directory.locks.subMap(start, end).values()) {
      if (lock.mode.compareTo(minMode) >= 0) {
        return lock;
      }
    }
    return null;
  }

  /** Returns the sequence of the last lock that was put in doubt. */
  public long getLastInDoubtSequence() {
    return lastInDoubtSequence;
  }

  /** Returns the newest lock in doubt whose sequence is at most {@code maxSequence}, if any. */
  public @Nullable Lock findInDoubt(long directoryId, long maxSequence) {
    DirectoryLocks directory = directories.get(directoryId);
    Map.Entry<Long, Lock> found =
        directory == null ? null : directory.inDoubt.floorEntry(maxSequence);
    return found == null ? null : found.getValue();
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
      if (mode == Lock.Mode.IN_DOUBT) {
        lock.inDoubtSequence = ++lastInDoubtSequence;
        directory.inDoubt.put(lock.inDoubtSequence, lock);
      }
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
    WriterQueue queue = writerQueues.isEmpty() ? null : writerQueues.get(key);
    if (queue != null && lock.writersFirst) {
      queue.getDeferredReaders().add(new Waiter(lock.readers::wakeAll));
    } else {
      lock.readers.wakeAll();
    }
    if (directory.inDoubt.remove(lock.inDoubtSequence, lock) && directory.inDoubt.isEmpty()) {
      directory.listers.wakeAll();
      directory.laterIntents.wakeAll();
    }
    if (queue != null && !queue.isWriterRunning()) {
      advanceQueue(key, queue);
    }
  }

  /** Lets all writers that wait for the lock of {@code key} share its invalidation. */
  public void recordInvalidation(EntryKey key) {
    Objects.requireNonNull(find(key.directoryId(), key.name())).writersFirst = true;
  }

  /**
   * Queues a writer for the lock of {@code key}, which must exist. Once {@code onWake} has run, the
   * writer must call {@link #endWriterRun} after its next run, or when it ends without one.
   *
   * @param wounds whether the writer holds other locks
   */
  public void awaitWritable(
      EntryKey key, long priority, boolean wounds, Waiter waiter, Runnable onWake) {
    writerQueues
        .computeIfAbsent(key, _ -> new WriterQueue())
        .addWriter(priority, wounds, waiter, onWake);
    if (wounds) {
      Objects.requireNonNull(find(key.directoryId(), key.name())).contest(priority);
    }
  }

  /** Wakes the next writer of {@code key}, unless the entry has been locked again. */
  public void endWriterRun(EntryKey key) {
    WriterQueue queue = Objects.requireNonNull(writerQueues.get(key));
    queue.endRun();
    advanceQueue(key, queue);
  }

  private void advanceQueue(EntryKey key, WriterQueue queue) {
    Lock lock = find(key.directoryId(), key.name());
    if (lock != null) {
      queue.getDeferredReaders().wakeAll();
      lock.contest(queue.getWoundPriority());
    } else if (!queue.wakeOldestWriter()) {
      writerQueues.remove(key);
      queue.getDeferredReaders().wakeAll();
    }
  }

  /** Wakes every waiter, when the partition is no longer owned. */
  public void close() {
    directories
        .values()
        .forEach(directory -> directory.locks.values().forEach(lock -> lock.readers.wakeAll()));
    writerQueues.values().forEach(WriterQueue::wakeAll);
  }

  /** Wakes a listing once no entry of the directory is in doubt. One must be in doubt now. */
  public void awaitListable(long directoryId, Waiter waiter) {
    directories.get(directoryId).listers.add(waiter);
  }

  /**
   * Returns the list in which an intent must wait before it puts an entry in doubt, or null. A
   * stream of renames into a directory would otherwise starve its listings. The listings wait for
   * the entries in doubt, so the intent waits only if all of those are of older transactions. It
   * could otherwise wait for its own earlier step, directly or in a cycle.
   */
  public @Nullable WaitList findIntentQueue(long directoryId, long priority) {
    DirectoryLocks directory = directories.get(directoryId);
    return directory == null
            || directory.listers.isEmpty()
            || directory.inDoubt.reversed().values().stream()
                .anyMatch(lock -> lock.holder.getPriority() >= priority)
        ? null
        : directory.laterIntents;
  }

  /** Returns the locked names of a directory. */
  public List<Name> listNames(long directoryId) {
    DirectoryLocks directory = directories.get(directoryId);
    return directory == null ? List.of() : List.copyOf(directory.locks.keySet());
  }
}
