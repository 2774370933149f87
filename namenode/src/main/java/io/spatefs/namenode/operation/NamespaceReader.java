package io.spatefs.namenode.operation;

import com.google.common.collect.Lists;
import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Fetch;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.cache.PathMemo;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.coherence.LockTable;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads entries, paths and pages from cache for a task, and suspends it for what is not valid. */
final class NamespaceReader {
  private static final Attributes ROOT_PARENT =
      Attributes.newBuilder()
          .setId(RecordKeys.ROOT_PARENT_ID)
          .setChildPartition(Partitioning.ROOT_PARTITION)
          .build();

  /** Holds an entry's lock until its last write is durable. It waits for no lock itself. */
  private static final LockHolder COMMIT_HOLDER =
      new LockHolder() {
        @Override
        public long getPriority() {
          return Long.MIN_VALUE;
        }

        @Override
        public void wound() {}
      };

  private final Instance instance;
  private final Ownership ownership;
  private final CacheLoader loader;
  private final PathMemo memo;
  private final List<CachedDirectory> usedDirectories = new ArrayList<>();
  private final List<CachedEntry> usedEntries = new ArrayList<>();
  private boolean passedWatch;

  NamespaceReader(Instance instance, Ownership ownership, CacheLoader loader) {
    this.instance = instance;
    this.ownership = ownership;
    this.loader = loader;
    this.memo = new PathMemo(instance.cache, instance.options.cacheBytes());
  }

  void beginRun() {
    usedDirectories.clear();
    usedEntries.clear();
    passedWatch = false;
  }

  /** Returns whether a path of this run led through a watched directory (D2). */
  boolean hasPassedWatch() {
    return passedWatch;
  }

  /** Returns the directories from the root to the parent of {@code path}, in a mutable list. */
  List<Attributes> resolveAncestors(Task<?> task, SpatePath path) {
    int firstIndex = usedEntries.size();
    walk(task, Principal.SERVER, path.getParent());
    return new ArrayList<>(
        Lists.transform(
            usedEntries.subList(firstIndex, usedEntries.size()), CachedEntry::getAttributes));
  }

  List<CachedDirectory> getUsedDirectories() {
    return usedDirectories;
  }

  /**
   * Returns the versions read in this run. An identical one in a later run was valid throughout.
   */
  List<CachedEntry> getUsedEntries() {
    return usedEntries;
  }

  CacheLoader getLoader() {
    return loader;
  }

  /** Returns the directory that holds the entry at {@code path}, which the user may search. */
  Attributes resolveParent(Task<?> task, Principal principal, SpatePath path) {
    if (path.isRoot()) {
      return ROOT_PARENT;
    }
    Attributes parent = resolveDirectory(task, principal, path, path.getDepth() - 1);
    Permissions.requireAccess(principal, parent, Permissions.EXECUTE);
    return parent;
  }

  /** Returns the directory at the first {@code depth} names of {@code path}. */
  Attributes resolveDirectory(Task<?> task, Principal principal, SpatePath path, int depth) {
    SpatePath prefix = path.getPrefix(depth);
    // Only a walk pins its directories. Without that, a rename's two paths can evict each other.
    CachedEntry[] entries = task.missedCache ? null : memo.find(prefix);
    if (entries == null) {
      return walk(task, principal, prefix);
    }
    for (int index = 0; index < depth; index++) {
      if (!entries[index].isSearchableByAll()) {
        Permissions.requireAccess(principal, entries[index].getAttributes(), Permissions.EXECUTE);
      }
    }
    Collections.addAll(usedEntries, entries);
    return entries[depth].getAttributes();
  }

  private Attributes walk(Task<?> task, Principal principal, SpatePath path) {
    int firstIndex = usedEntries.size();
    Attributes directory = getExisting(task, ROOT_PARENT, Name.MIN);
    for (int index = 0; index < path.getDepth(); index++) {
      Permissions.requireAccess(principal, directory, Permissions.EXECUTE);
      CachedEntry entry = findCached(task, directory, new Name(path.getNameBytes(index)));
      if (entry == null) {
        throw loader.loadAncestor(task, directory, usedDirectories.getLast(), path, index);
      }
      task.missingDepth = entry.exists() ? 0 : index + 1;
      directory = requireExisting(entry);
      if (directory.getType() != EntryType.DIRECTORY) {
        task.stopAtSymlink(path.getPrefix(index + 1), directory);
        throw new OperationException(Status.NOT_DIRECTORY);
      }
      passedWatch |= directory.getWatchId() != 0;
    }
    // Otherwise an entry on the path may be watched, not durable yet, or under this task's barrier.
    if (!passedWatch
        && task.requiredSequence == 0
        && task.getWaitPriority() == LockHolder.NO_PRIORITY) {
      List<CachedEntry> entries = usedEntries.subList(firstIndex, usedEntries.size());
      entries.forEach(entry -> entry.setTraversable(true));
      memo.put(path, entries);
    }
    return directory;
  }

  Attributes getExisting(Task<?> task, Attributes directory, Name name) {
    return requireExisting(lookUp(task, directory, name));
  }

  private static Attributes requireExisting(CachedEntry entry) {
    if (!entry.exists()) {
      throw new OperationException(Status.NOT_FOUND);
    }
    return entry.getAttributes();
  }

  /** Returns the entry, which may be an absent one. */
  CachedEntry lookUp(Task<?> task, Attributes directory, Name name) {
    CachedEntry entry = findCached(task, directory, name);
    if (entry == null) {
      throw loader.load(task, directory, usedDirectories.getLast(), new Fetch.Key(name, 0));
    }
    return entry;
  }

  /** Returns null on a cache miss. */
  private @Nullable CachedEntry findCached(Task<?> task, Attributes directory, Name name) {
    OwnedPartition owner = ownership.getOwned(directory.getChildPartition());
    CachedDirectory cached = open(directory, owner);
    Lock lock = owner == null ? null : owner.getLocks().find(directory.getId(), name);
    if (lock != null && lock.blocks(task, Lock.Mode.BARRIER)) {
      throw task.suspendOn(lock);
    }
    CachedEntry entry = cached.get(name);
    if (entry == null) {
      return null;
    }
    if (owner != null && entry.getRequiredSequence() > owner.getLog().getDurableSequence()) {
      if (owner == task.boundPartition) {
        task.requireDurable(entry.getRequiredSequence());
      } else {
        awaitDurable(task, owner, new EntryKey(directory.getId(), name), entry);
      }
    }
    usedEntries.add(entry);
    return entry;
  }

  /** Suspends until {@code entry} may leave its partition (C2), ahead of later writes to it. */
  void awaitDurable(Task<?> task, OwnedPartition owner, EntryKey key, CachedEntry entry) {
    long sequence = entry.getRequiredSequence();
    if (sequence <= owner.getLog().getDurableSequence()) {
      return;
    }
    LockTable locks = owner.getLocks();
    Waiter waiter = task.createWaiter();
    if (locks.find(key.directoryId(), key.name()) == null) {
      locks.assign(key, COMMIT_HOLDER, Lock.Mode.WRITE);
    }
    owner
        .getLog()
        .awaitDurable(
            sequence,
            _ -> {
              waiter.wake();
              locks.release(key, COMMIT_HOLDER);
            });
    throw new Suspension();
  }

  /** Returns {@code limit} entries from {@code start}, or fewer at the end of the directory. */
  Page readPage(Task<?> task, Attributes directory, Name start, int limit) {
    CachedDirectory cached = open(directory);
    Page page = cached.readPage(start, limit);
    if (page.hasMore() && page.entries().size() < limit) {
      // One more than is missing, to learn whether the listing ends there.
      throw loader.load(
          task, directory, cached, new Fetch.Key(page.end(), limit - page.entries().size() + 1));
    }
    requireListable(task, directory, cached, start, page.end());
    return page;
  }

  /** Suspends while an entry of {@code [start, end)} is in doubt. */
  void requireListable(
      Task<?> task, Attributes directory, CachedDirectory cached, Name start, Name end) {
    if (task.boundPartition == null) {
      return;
    }
    LockTable locks = task.boundPartition.getLocks();
    Lock lock = locks.findInRange(directory.getId(), start, end, Lock.Mode.IN_DOUBT);
    if (lock != null) {
      locks.awaitListable(directory.getId(), task.createWaiter());
      lock.contest(task.getWaitPriority());
      throw new Suspension();
    }
    task.requireDurable(cached.getRequiredSequence());
  }

  CachedDirectory open(Attributes directory) {
    return open(directory, ownership.getOwned(directory.getChildPartition()));
  }

  private CachedDirectory open(Attributes directory, @Nullable OwnedPartition owner) {
    CachedDirectory cached =
        owner != null
            ? owner.openDirectory(directory)
            : instance
                .cache
                .getPartition(directory.getChildPartition())
                .openDirectory(directory.getId(), 0, false);
    usedDirectories.add(cached);
    return cached;
  }
}
