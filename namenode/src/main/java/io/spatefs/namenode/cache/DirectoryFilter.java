package io.spatefs.namenode.cache;

import io.spatefs.protocol.wire.DirectorySnapshot;
import io.spatefs.protocol.wire.FilterSnapshot;
import io.spatefs.store.KeyFilter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers "absent" for an owned directory that is not fully cached (C7).
 *
 * <p>Each scan of the store becomes one {@link FilterSegment}. So no entry count is needed in
 * advance, and a range is loaded, rebuilt and evicted by itself. Lookups that the store answers
 * with "absent" decide when and where to scan.
 */
final class DirectoryFilter {
  /** The first scan waits until the misses have cost about as much as it does. */
  private static final int NAMES_PER_MISS_AT_FIRST = 256;

  /** The directory has then proved busy, and loads eight times faster. */
  private static final int NAMES_PER_MISS = 2048;

  private final CachedDirectory directory;
  private final MetadataCache cache;
  private final FilterBudget budget;

  /** Disjoint, by their start. */
  private final NavigableMap<Name, FilterSegment> segments = new TreeMap<>();

  private long byteCount;
  private int missCount;
  private int scanCount;

  DirectoryFilter(CachedDirectory directory, MetadataCache cache) {
    this.directory = directory;
    this.cache = cache;
    this.budget = cache.getFilterBudget();
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isAbsent(Name name) {
    FilterSegment segment = findSegment(name);
    if (segment == null) {
      return false;
    }
    segment.touch(cache.getSeconds());
    return !segment.mightContain(name);
  }

  void recordWrite(Name name, boolean exists) {
    FilterSegment segment = findSegment(name);
    if (segment != null) {
      segment.recordWrite(name, exists);
    }
  }

  /**
   * Counts a store read that found {@code name} absent. Returns the scan to send, if one is due.
   */
  @Nullable NameScan recordMiss(Name name) {
    FilterSegment segment = findSegment(name);
    if (segment != null && !segment.isStale()) {
      return null;
    }
    int namesPerMiss =
        scanCount == 0 && segments.isEmpty() ? NAMES_PER_MISS_AT_FIRST : NAMES_PER_MISS;
    if (++missCount < budget.getScanSize() / namesPerMiss
        || !budget.canStartScan()
        || (segment == null && !budget.reclaimSpace(cache.getSeconds()))) {
      return null;
    }
    missCount = 0;
    Name start = segment != null ? segment.getStart() : selectScanStart(name);
    Fetch fetch = directory.beginNameScan(start);
    return fetch == null
        ? null
        : new NameScan(directory, this, budget, fetch, findNextStart(start));
  }

  /**
   * Scans from {@code name} run in parallel and load the busy ranges first. Scans from the start of
   * the gap reach the names before it, whatever the order of the lookups.
   */
  private Name selectScanStart(Name name) {
    if (scanCount++ % 2 == 1) {
      return name;
    }
    Map.Entry<Name, FilterSegment> previous = segments.floorEntry(name);
    return previous == null ? Name.MIN : previous.getValue().getEnd();
  }

  /** Adds the {@code names} that {@code scan} found before {@code scanEnd}. */
  void addScannedRange(Fetch scan, Name scanEnd, KeyFilter names) {
    Name scanStart = scan.getKey().name();
    FilterSegment replaced = segments.get(scanStart);
    if (replaced != null) {
      removeSegment(replaced);
    }
    // Concurrent scans may have covered both ends of the range.
    FilterSegment overlapping = findSegment(scanStart);
    Name start = overlapping == null ? scanStart : overlapping.getEnd();
    Name nextStart = findNextStart(scanStart);
    Name end = nextStart.isBefore(scanEnd) ? nextStart : scanEnd;
    if (!start.isBefore(end)) {
      return;
    }
    // The scan may lack writes that were not durable when it began. Those are still cached (C3).
    FilterSegment segment = new FilterSegment(this, start, end, names);
    for (Name name : directory.listWrittenNames(start, end, scan.getMinSequence())) {
      segment.recordWrite(name, true);
    }
    addSegment(segment);
  }

  /** Adds segments of about {@code maxBytes} at most to {@code snapshot}. */
  void exportSegments(DirectorySnapshot.Builder snapshot, long maxBytes) {
    long remainingBytes = maxBytes;
    for (FilterSegment segment : segments.values()) {
      remainingBytes -= segment.getByteCount();
      if (remainingBytes < 0) {
        return;
      }
      snapshot.addFilters(segment.encode());
    }
  }

  void restoreSegments(List<FilterSnapshot> snapshots) {
    snapshots.forEach(snapshot -> addSegment(FilterSegment.decode(this, snapshot)));
  }

  void clear() {
    List.copyOf(segments.values()).forEach(this::removeSegment);
  }

  void removeSegment(FilterSegment segment) {
    segments.remove(segment.getStart());
    budget.onRemove(segment);
    addBytes(-segment.getByteCount());
  }

  private void addSegment(FilterSegment segment) {
    if (budget.reclaimSpace(cache.getSeconds())) {
      segment.touch(cache.getSeconds());
      segments.put(segment.getStart(), segment);
      budget.onAdd(segment);
      addBytes(segment.getByteCount());
    }
  }

  private void addBytes(long delta) {
    byteCount += delta;
    directory.addBytes(delta);
  }

  private @Nullable FilterSegment findSegment(Name name) {
    Map.Entry<Name, FilterSegment> floor = segments.floorEntry(name);
    return floor != null && name.isBefore(floor.getValue().getEnd()) ? floor.getValue() : null;
  }

  private Name findNextStart(Name name) {
    return Objects.requireNonNullElse(segments.higherKey(name), Name.MAX);
  }
}
