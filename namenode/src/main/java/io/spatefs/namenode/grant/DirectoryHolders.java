package io.spatefs.namenode.grant;

import io.spatefs.namenode.cache.Name;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Which sessions may have grants in one directory of one partition. The child change time is kept
 * under {@link Name#LISTING}. A session with a range counts as a holder of every name.
 */
final class DirectoryHolders {
  /** A range is invalidated as a whole once this many names have been since its grant. */
  private static final int MAX_EXCLUDED_NAME_COUNT = 16;

  // Heap bytes, with the slots in the enclosing collections.
  private static final int DIRECTORY_BYTES = 560;
  private static final int NAME_BYTES = 240;
  private static final int HOLDER_BYTES = 40;

  final ChangeRate changeRate = new ChangeRate();

  /** The caches that were refused the time. */
  final RepeatedReaders timeReaders = new RepeatedReaders();

  /** The caches that have looked up a name without a range. */
  final RepeatedReaders nameReaders = new RepeatedReaders();

  private final Map<Name, NameHolders> names = new LinkedHashMap<>(2);

  /** The {@link #exclusionCount} at each session's last grant of a range, in that order. */
  private final Object2LongMap<CacheSession> rangeHolders = new Object2LongLinkedOpenHashMap<>(2);

  /** The names that no range grants any more. */
  private final Set<Name> excludedNames = new HashSet<>(0);

  private long exclusionCount;
  private long byteCount = DIRECTORY_BYTES;
  private int maxHolderCount = 1;

  /** It outlives its invalidations, to measure how often they happen. */
  private record NameHolders(Set<CacheSession> sessions, ChangeRate changeRate) {}

  long getByteCount() {
    return byteCount
        + (long) NAME_BYTES * excludedNames.size()
        + (long) HOLDER_BYTES * (timeReaders.countCaches() + nameReaders.countCaches());
  }

  /** Returns the most sessions that have held one name, or ranges, at once. */
  int getMaxHolderCount() {
    return maxHolderCount;
  }

  ChangeRate openChangeRate(Name name) {
    return openName(name).changeRate;
  }

  /** Applies {@code update} to the rates of the directory and of {@code name}. */
  void updateChangeRates(Name name, Consumer<ChangeRate> update) {
    update.accept(changeRate);
    NameHolders holders = names.get(name);
    if (holders != null) {
      update.accept(holders.changeRate);
    }
  }

  /** {@code cacheId} is that of the writer, or 0. */
  void recordChange(Name name, long cacheId, long nowNanos) {
    updateChangeRates(name, rate -> rate.recordChange(cacheId, nowNanos));
    timeReaders.recordChange(cacheId);
    nameReaders.recordChange(cacheId);
  }

  void addNameHolder(Name name, CacheSession session) {
    if (!isInRange(name, session)) {
      addHolder(openName(name).sessions, session);
    }
  }

  boolean hasName(Name name, CacheSession session) {
    NameHolders holders = names.get(name);
    return holders != null && holders.sessions.contains(session);
  }

  boolean isInRange(Name name, CacheSession session) {
    return isInRanges(name) && hasRange(session);
  }

  boolean hasRange(CacheSession session) {
    return rangeHolders.containsKey(session);
  }

  void addRangeHolder(CacheSession session) {
    byteCount += rangeHolders.keySet().remove(session) ? 0 : HOLDER_BYTES;
    rangeHolders.put(session, exclusionCount);
    maxHolderCount = Math.max(maxHolderCount, rangeHolders.size());
    excludedNames.clear();
  }

  /** Ends all grants of {@code name}. Returns their holders, except those that have released it. */
  Set<CacheSession> removeNameHolders(Name name, Predicate<CacheSession> hasReleased) {
    Set<CacheSession> removed = new LinkedHashSet<>();
    if (isInRanges(name) && !rangeHolders.keySet().stream().allMatch(hasReleased)) {
      removed.addAll(rangeHolders.keySet());
      excludedNames.add(name);
      exclusionCount++;
    }
    NameHolders holders = names.get(name);
    if (holders != null) {
      removed.addAll(removeHolders(holders.sessions, _ -> true));
    }
    removed.removeIf(hasReleased);
    return removed;
  }

  /** Returns the sessions whose ranges have had too many names invalidated. */
  List<CacheSession> listOutdatedRangeHolders() {
    return rangeHolders.object2LongEntrySet().stream()
        .takeWhile(holder -> exclusionCount - holder.getLongValue() >= MAX_EXCLUDED_NAME_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Ends the ranges of {@code sessions}, and the grants of names that those stood for. */
  void removeRangeHolders(Set<CacheSession> sessions) {
    excludedNames.clear();
    removeHolders(rangeHolders.keySet(), sessions::contains);
  }

  Set<CacheSession> listHolders() {
    Set<CacheSession> holders = new LinkedHashSet<>(rangeHolders.keySet());
    names.values().forEach(name -> holders.addAll(name.sessions));
    return holders;
  }

  /**
   * Frees the records that no session can use and no writer is changing. Returns whether none is
   * left.
   */
  boolean removeDefunctHolders(long nowNanos) {
    removeHolders(rangeHolders.keySet(), CacheSession::isDefunct);
    for (var iterator = names.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Name, NameHolders> name = iterator.next();
      removeHolders(name.getValue().sessions, CacheSession::isDefunct);
      if (name.getValue().sessions.isEmpty() && !name.getValue().changeRate.isInBurst(nowNanos)) {
        byteCount -= NAME_BYTES + name.getKey().bytes().length;
        iterator.remove();
      }
    }
    return names.isEmpty() && rangeHolders.isEmpty() && !changeRate.isInBurst(nowNanos);
  }

  private NameHolders openName(Name name) {
    NameHolders holders = names.get(name);
    if (holders == null) {
      holders = new NameHolders(new LinkedHashSet<>(2), new ChangeRate());
      names.put(name, holders);
      byteCount += NAME_BYTES + name.bytes().length;
    }
    return holders;
  }

  private boolean isInRanges(Name name) {
    return !name.equals(Name.LISTING) && !excludedNames.contains(name);
  }

  private void addHolder(Set<CacheSession> holders, CacheSession session) {
    byteCount += holders.add(session) ? HOLDER_BYTES : 0;
    maxHolderCount = Math.max(maxHolderCount, holders.size());
  }

  private List<CacheSession> removeHolders(
      Set<CacheSession> holders, Predicate<CacheSession> condition) {
    List<CacheSession> removed = new ArrayList<>(0);
    holders.removeIf(session -> condition.test(session) && removed.add(session));
    byteCount -= (long) HOLDER_BYTES * removed.size();
    return removed;
  }
}
