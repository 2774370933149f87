package io.spatefs.namenode.cache;

import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The byte-bounded cache of one instance. It evicts whole directories by the CLOCK policy, because
 * a complete directory answers "absent" and listings from memory, and trims large ones gradually.
 * Filters of names may take half of the bound.
 */
public final class MetadataCache {
  private static final Duration EVICTION_DELAY = Duration.ofMillis(2);

  /** Bounds the time of one eviction pass, in entries trimmed and directories visited. */
  private static final int MAX_WORK_PER_PASS = 4096;

  /** Most older copies belong to finished tasks, and registering them would delay a takeover. */
  private static final int MAX_RETAINED_IDLE_SECONDS = 3;

  private static final int TRIM_ENTRY_COUNT = 1024;
  private static final int LARGE_DIRECTORY_ENTRY_COUNT = 4 * Page.MAX_ENTRY_COUNT;

  private final EventLoop loop;
  private final long maxBytes;
  private final @Nullable PartitionCache[] partitions;
  private final FilterBudget filterBudget;
  private final DirectoryRing clock = new DirectoryRing();

  /** Directories above three quarters of the bound: one long listing must not evict all others. */
  private final Set<CachedDirectory> oversized = new LinkedHashSet<>();

  private final Deque<PartitionCache> droppedPartitions = new ArrayDeque<>();
  private long byteCount;
  private long entryCount;
  private int seconds;
  private boolean evictionScheduled;

  /** {@code nameScanSize} is the number of names that one {@link NameScan} reads. */
  public MetadataCache(EventLoop loop, int partitionCount, long maxBytes, int nameScanSize) {
    this.loop = loop;
    this.maxBytes = maxBytes;
    this.filterBudget = new FilterBudget(maxBytes / 2, nameScanSize);
    this.partitions = new PartitionCache[partitionCount];
  }

  public PartitionCache getPartition(int partition) {
    PartitionCache existing = partitions[partition];
    return existing != null ? existing : resetPartition(partition, () -> 0);
  }

  /** Replaces all that is cached of {@code partition} with an empty cache. */
  public PartitionCache resetPartition(int partition, LongSupplier durableSequence) {
    dropPartition(partition);
    PartitionCache created = new PartitionCache(this, durableSequence);
    partitions[partition] = created;
    return created;
  }

  /** Makes the entries of {@code partition}, and the results of its fetches, unreachable. */
  public void dropPartition(int partition) {
    PartitionCache dropped = partitions[partition];
    partitions[partition] = null;
    if (dropped != null) {
      dropped.markDropped();
      if (droppedPartitions.isEmpty()) {
        loop.execute(this::freeDroppedPartitions);
      }
      droppedPartitions.add(dropped);
    }
  }

  /**
   * Like {@link #dropPartition} for a partition that is not owned, but keeps the entries of its
   * recently used directories, up to {@code maxEntryCount}. Returns their keys.
   */
  public List<EntryKey> retainRecentCopies(int partition, int maxEntryCount) {
    PartitionCache previous = partitions[partition];
    List<EntryKey> keys = new ArrayList<>();
    if (previous == null) {
      return keys;
    }
    dropPartition(partition);
    for (CachedDirectory directory : previous.getDirectories()) {
      // One large directory leaves at least half of the remaining count to the others.
      if (seconds - directory.getLastUseSeconds() <= MAX_RETAINED_IDLE_SECONDS
          && directory.getEntryCount() <= (maxEntryCount - keys.size()) / 2) {
        CachedDirectory copy = getPartition(partition).openDirectory(directory.getId(), 0, false);
        for (CachedEntry entry : directory.getEntries()) {
          Name name = entry.getName();
          copy.fill(name, entry.getEncoded());
          keys.add(new EntryKey(directory.getId(), name));
        }
      }
    }
    return keys;
  }

  /** Returns whether entries of a dropped partition may still be marked as traversable. */
  boolean hasUnfreedPartitions() {
    return !droppedPartitions.isEmpty();
  }

  /** Works in passes, because freeing a whole cache at once can outlast the lease. */
  private void freeDroppedPartitions() {
    for (int work = 0; work < MAX_WORK_PER_PASS && !droppedPartitions.isEmpty(); work++) {
      CachedDirectory directory = droppedPartitions.getFirst().findOldestDirectory();
      if (directory == null) {
        droppedPartitions.removeFirst();
      } else {
        work += directory.getEntryCount();
        directory.drop();
      }
    }
    if (!droppedPartitions.isEmpty()) {
      loop.schedule(EVICTION_DELAY, this::freeDroppedPartitions);
    }
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getEntryCount() {
    return entryCount;
  }

  /** Called about every second, which spares each lookup a clock read. */
  public void updateClock() {
    seconds = (int) (loop.getMonotonicNanos() / 1_000_000_000);
  }

  int getSeconds() {
    return seconds;
  }

  FilterBudget getFilterBudget() {
    return filterBudget;
  }

  /** Returns whether {@code directory} is in use and has a filter, which is costly to rebuild. */
  boolean hasActiveFilter(CachedDirectory directory) {
    return directory.getFilterByteCount() > 0
        && seconds - directory.getLastUseSeconds() <= FilterBudget.IDLE_SECONDS;
  }

  void onAdd(CachedDirectory directory) {
    clock.add(directory);
  }

  void onRemove(CachedDirectory directory) {
    clock.remove(directory);
  }

  void onResize(CachedDirectory directory, long deltaBytes) {
    byteCount += deltaBytes;
    entryCount += directory.takeEntryCountDelta();
    if (deltaBytes > 0) {
      if (isOversized(directory)) {
        oversized.add(directory);
      }
      scheduleEviction();
    }
  }

  private boolean isOversized(CachedDirectory directory) {
    return directory.getByteCount() > maxBytes / 4 * 3 && isLarge(directory);
  }

  private static boolean isLarge(CachedDirectory directory) {
    return directory.getEntryCount() > LARGE_DIRECTORY_ENTRY_COUNT;
  }

  private void scheduleEviction() {
    if (!evictionScheduled && (byteCount > maxBytes || !oversized.isEmpty())) {
      evictionScheduled = true;
      loop.schedule(EVICTION_DELAY, this::evict);
    }
  }

  private void evict() {
    int work = 0;
    for (CachedDirectory directory : List.copyOf(oversized)) {
      for (; isOversized(directory) && work < MAX_WORK_PER_PASS; work += TRIM_ENTRY_COUNT) {
        directory.trim(TRIM_ENTRY_COUNT);
      }
    }
    oversized.removeIf(directory -> !isOversized(directory));
    work = 0;
    int maxVisitCount = clock.size();
    for (int visit = 0;
        visit < maxVisitCount && byteCount > maxBytes && work++ < MAX_WORK_PER_PASS;
        visit++) {
      CachedDirectory directory = clock.advanceCursor();
      boolean unused = !directory.clearReferenced() && directory.isEvictable();
      if (unused && !hasActiveFilter(directory)) {
        directory.drop();
      } else if (unused || isLarge(directory)) {
        work += Math.min(TRIM_ENTRY_COUNT, directory.getEntryCount());
        directory.trim(TRIM_ENTRY_COUNT);
      }
    }
    evictionScheduled = false;
    scheduleEviction();
  }
}
