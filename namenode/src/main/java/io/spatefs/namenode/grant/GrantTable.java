package io.spatefs.namenode.grant;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.CacheLeases;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.CacheInvalidation;
import io.spatefs.protocol.wire.CacheKey;
import io.spatefs.protocol.wire.CacheRequest;
import io.spatefs.protocol.wire.EntryRow;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Which client caches may have grants from one owned partition, and their invalidation (M1). */
public final class GrantTable {
  /** In {@link #rounds}, the name that stands for a whole directory. */
  private static final Name WHOLE_DIRECTORY = Name.MAX;

  private final GrantRegistry registry;
  private final EventLoop loop;
  private final PartitionCache cache;
  private final int partition;
  private final Long2ObjectMap<DirectoryHolders> directories =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private final Map<EntryKey, InvalidationRound> rounds = new LinkedHashMap<>(0);
  private final Set<Long> suspendedDirectoryIds = new HashSet<>(0);

  private long sealCount;
  private boolean recalled;

  GrantTable(GrantRegistry registry, EventLoop loop, int partition, PartitionCache cache) {
    this.registry = registry;
    this.loop = loop;
    this.partition = partition;
    this.cache = cache;
  }

  /**
   * Records a grant of {@code key}, which must be durable and unlocked. Returns false if it may not
   * be granted. The name of a child change time is {@link Name#LISTING}.
   */
  public boolean tryGrantKey(EntryKey key, CacheSession session) {
    if (!canGrant(key.directoryId()) || rounds.containsKey(key)) {
      return false;
    }
    DirectoryHolders holders = openDirectory(key.directoryId());
    boolean granted =
        key.name().equals(Name.LISTING)
            ? admitTime(holders, session)
            : admitName(holders, key.name(), session);
    if (granted) {
      holders.addNameHolder(key.name(), session);
    }
    chargeGrant(key.directoryId(), holders, session);
    return granted;
  }

  /** Like {@link #tryGrantKey}, for any range of a directory that has no locked entry. */
  public boolean tryGrantRange(long directoryId, CacheSession session) {
    if (!canGrant(directoryId)) {
      return false;
    }
    DirectoryHolders holders = openDirectory(directoryId);
    boolean granted = admitReader(holders.changeRate, session);
    if (granted) {
      holders.addRangeHolder(session);
    }
    chargeGrant(directoryId, holders, session);
    return granted;
  }

  public boolean hasRange(long directoryId, CacheSession session) {
    DirectoryHolders holders = directories.get(directoryId);
    return holders != null && holders.hasRange(session);
  }

  /** Returns whether a change in the directory has outdated another cache than its writer's. */
  public boolean hasHadConflict(long directoryId) {
    DirectoryHolders holders = directories.get(directoryId);
    return holders != null && holders.changeRate.hasHadConflict();
  }

  /**
   * Records that {@code session} has looked up {@code key}. Returns whether a range would have
   * answered that, had it been granted with the session's previous lookup in the directory.
   */
  public boolean recordLookup(EntryKey key, CacheSession session) {
    if (!canGrant(key.directoryId())) {
      return false;
    }
    DirectoryHolders holders = openDirectory(key.directoryId());
    // A holder of the name has missed because of an ancestor or a lease.
    boolean repeated =
        !holders.hasName(key.name(), session)
            && holders.nameReaders.recordRead(session.getCacheId());
    chargeGrant(key.directoryId(), holders, session);
    return repeated;
  }

  /** Returns the list in which writes wait for the grants of earlier owners (M3), or null. */
  public @Nullable WaitList findTakeoverQueue() {
    return registry.getEarlierLeases().findQueue(partition);
  }

  /**
   * Invalidates the grants that {@code writes} outdate, except those that {@code writer} releases.
   * Returns the list in which to wait, or null.
   *
   * @param step whether the writes are a step's. A duplicate of that may run after the release has
   *     ended, so its released keys are invalidated too, though without a wait
   */
  public @Nullable WaitList invalidateWrites(WriteSet writes, CacheRequest writer, boolean step) {
    if (directories.isEmpty() && rounds.isEmpty()) {
      return null;
    }
    WaitList entryQueue =
        invalidateKeys(
            OutdatedKeys.listEntries(
                writes, cache, id -> !rounds.isEmpty() || directories.containsKey(id)),
            OutdatedKeys.findChangedFiles(writes, cache, directories::containsKey),
            writer,
            step);
    // All writers of a directory wait for its time, which must not share a message with a name.
    WaitList timeQueue = invalidateKeys(OutdatedKeys.listTimes(writes), Map.of(), writer, step);
    return entryQueue != null ? entryQueue : timeQueue;
  }

  private @Nullable WaitList invalidateKeys(
      List<EntryKey> keys,
      Map<EntryKey, EntryRow> changedFiles,
      CacheRequest writer,
      boolean step) {
    WaitList firstQueue = null;
    registry.advanceCause();
    for (EntryKey key : keys) {
      CacheKey encoded =
          CacheKey.newBuilder()
              .setDirectoryId(key.directoryId())
              .setName(key.name().encode())
              .build();
      long releaserId = writer.getReleasedKeysList().contains(encoded) ? writer.getCacheId() : 0;
      DirectoryHolders holders = directories.get(key.directoryId());
      if (holders != null) {
        EntryRow file = changedFiles.get(key);
        sendInvalidations(
            key,
            holders.removeNameHolders(
                key.name(), session -> !step && session.getCacheId() == releaserId),
            (session, message) -> {
              message.addKeys(encoded);
              if (!message.getPartitionsList().contains(partition)) {
                message.addPartitions(partition);
              }
              // The writer's own cached bytes are already the new ones.
              if (file != null && session.getCacheId() != writer.getCacheId()) {
                message.putReplacedVersions(file.getId(), file.getContent().getVersion());
              }
            });
      }
      InvalidationRound round = rounds.get(key);
      if (firstQueue == null && round != null && round.isPending(releaserId)) {
        firstQueue = round.getWaiters();
      }
    }
    registry.advanceCause();
    return firstQueue;
  }

  /**
   * Stops the grants of a directory until {@link #resumeDirectory}, and runs {@code callback} once
   * no client can use one. A split then need not wait for clients while it blocks the directory.
   */
  public void suspendDirectory(long directoryId, Runnable callback) {
    suspendedDirectoryIds.add(directoryId);
    WaitList queue = recallDirectory(directoryId);
    if (queue == null) {
      callback.run();
    } else {
      queue.add(new Waiter(() -> suspendDirectory(directoryId, callback)));
    }
  }

  public void resumeDirectory(long directoryId) {
    suspendedDirectoryIds.remove(directoryId);
  }

  /**
   * Invalidates all grants of a directory for a split, after which other partitions can add names.
   * Returns the list in which to wait, or null.
   */
  public @Nullable WaitList sealDirectory(long directoryId) {
    sealCount++;
    return recallDirectory(directoryId);
  }

  /** Returns a number that changes with each {@link #sealDirectory}. */
  public long getSealCount() {
    return sealCount;
  }

  /** Counts {@code writes}, whose grants have been invalidated. {@code cacheId} may be 0. */
  public void recordWrites(WriteSet writes, long cacheId) {
    if (directories.isEmpty()) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    for (WriteSet.EntryWrite write : writes.getEntries()) {
      DirectoryHolders holders = directories.get(write.directory().getId());
      if (holders == null) {
        continue;
      }
      holders.recordChange(write.name(), cacheId, nowNanos);
      List<CacheSession> outdated = holders.listOutdatedRangeHolders();
      if (!outdated.isEmpty() && !isBeingInvalidated(write.directory().getId())) {
        Set<CacheSession> others = new LinkedHashSet<>(outdated);
        others.removeIf(session -> session.getCacheId() == cacheId);
        invalidateDirectory(
            write.directory().getId(), others, () -> holders.removeRangeHolders(others));
      }
    }
  }

  /** Invalidates all grants, and makes no more. Returns whether no client can use one by now. */
  public boolean recallGrants() {
    recalled = true;
    for (long directoryId : directories.keySet().toLongArray()) {
      evictDirectory(directoryId);
    }
    return rounds.isEmpty() && findTakeoverQueue() == null;
  }

  /** Undoes {@link #recallGrants} for a partition that stays here after all. */
  public void resumeGrants() {
    recalled = false;
  }

  /** Invalidates all grants when the partition is no longer owned. No renewal extends them (M3). */
  public void close() {
    recallGrants();
    rounds.values().forEach(InvalidationRound::suspendRenewals);
    if (!rounds.isEmpty()) {
      registry.getEarlierLeases().addLeases(partition, CacheLeases.WAIT_MICROS);
    }
    registry.removeTable(this);
  }

  /**
   * Forgets a directory whose removal is durable. No path leads to it, and a client uses no grant
   * without its path.
   */
  public void removeDirectory(long directoryId) {
    DirectoryHolders removed = directories.remove(directoryId);
    if (removed != null) {
      registry.getBudget().removeDirectory(removed);
    }
  }

  boolean hasRecords() {
    return !directories.isEmpty();
  }

  private void chargeGrant(long directoryId, DirectoryHolders holders, CacheSession session) {
    registry.getBudget().recordGrant(holders, session, () -> evictDirectory(directoryId));
  }

  private void evictDirectory(long directoryId) {
    DirectoryHolders holders = directories.get(directoryId);
    if (holders != null && registry.getBudget().removeDirectory(holders)) {
      invalidateDirectory(
          directoryId, holders.listHolders(), () -> directories.remove(directoryId));
    }
  }

  /** Frees the records of defunct sessions. */
  void removeDefunctHolders() {
    for (long directoryId : directories.keySet().toLongArray()) {
      DirectoryHolders holders = directories.get(directoryId);
      if (isBeingInvalidated(directoryId)) {
        continue;
      }
      if (holders.removeDefunctHolders(loop.getMonotonicNanos())) {
        removeDirectory(directoryId);
      } else {
        registry.getBudget().updateSize(holders);
      }
    }
  }

  private boolean canGrant(long directoryId) {
    return !recalled
        && !suspendedDirectoryIds.contains(directoryId)
        && !isBeingInvalidated(directoryId);
  }

  private boolean isBeingInvalidated(long directoryId) {
    return rounds.containsKey(new EntryKey(directoryId, WHOLE_DIRECTORY));
  }

  private boolean admitReader(ChangeRate rate, CacheSession session) {
    return rate.admitReader(session.getCacheId(), loop.getMonotonicNanos());
  }

  /** A name that the session's range covers needs no record. */
  private boolean admitName(DirectoryHolders holders, Name name, CacheSession session) {
    return holders.isInRange(name, session) || admitReader(holders.openChangeRate(name), session);
  }

  /**
   * A kernel asks for a directory's time in each path walk, so even a hot one is mostly read. It is
   * granted to a cache that would have had a hit, which costs at most one invalidation per two
   * reads.
   */
  private boolean admitTime(DirectoryHolders holders, CacheSession session) {
    return admitReader(holders.changeRate, session)
        || (holders.timeReaders.recordRead(session.getCacheId()) && !session.wasRecentlyLate());
  }

  private DirectoryHolders openDirectory(long directoryId) {
    return directories.computeIfAbsent(directoryId, _ -> new DirectoryHolders());
  }

  private @Nullable WaitList recallDirectory(long directoryId) {
    evictDirectory(directoryId);
    for (Map.Entry<EntryKey, InvalidationRound> round : rounds.entrySet()) {
      if (round.getKey().directoryId() == directoryId) {
        return round.getValue().getWaiters();
      }
    }
    return findTakeoverQueue();
  }

  /**
   * No write waits for this, because any mutation in the directory can block it in a kernel. The
   * records stay until {@code removeRecords} runs, so writes invalidate their own keys meanwhile.
   */
  private void invalidateDirectory(
      long directoryId, Collection<CacheSession> sessions, Runnable removeRecords) {
    EntryKey key = new EntryKey(directoryId, WHOLE_DIRECTORY);
    sendInvalidations(key, sessions, (_, message) -> message.addDirectoryIds(directoryId));
    InvalidationRound round = rounds.get(key);
    if (round == null) {
      removeRecords.run();
    } else {
      round.addCompletion(removeRecords);
    }
  }

  private InvalidationRound createRound(EntryKey key) {
    long startNanos = loop.getMonotonicNanos();
    InvalidationRound round = new InvalidationRound();
    round.addCompletion(
        () -> {
          rounds.remove(key);
          DirectoryHolders holders = directories.get(key.directoryId());
          if (holders != null) {
            holders.updateChangeRates(
                key.name(), rate -> rate.recordWait(startNanos, loop.getMonotonicNanos()));
          }
        });
    return round;
  }

  private void sendInvalidations(
      EntryKey key,
      Collection<CacheSession> sessions,
      BiConsumer<CacheSession, CacheInvalidation.Builder> content) {
    if (sessions.isEmpty()) {
      return;
    }
    InvalidationRound round = rounds.computeIfAbsent(key, this::createRound);
    sessions.forEach(
        session ->
            session.invalidate(
                message -> content.accept(session, message), round, registry.getCause()));
    if (!round.isPending(/* exemptCacheId= */ 0)) {
      rounds.remove(key);
    }
  }
}
