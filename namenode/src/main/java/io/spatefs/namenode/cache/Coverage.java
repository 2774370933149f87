package io.spatefs.namenode.cache;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The names of one directory that are known to be absent unless they are cached. */
final class Coverage {
  private static final int FIRST_FILTER_CAPACITY = 1 << 14;
  private static final int FILTER_GROWTH_FACTOR = 8;
  private static final int MAX_FILTER_COUNT = 4;

  private boolean complete;
  private @Nullable RangeSet<Name> ranges;

  /**
   * All names evicted since the directory was complete, or null. This lets creates in a directory
   * that has outgrown the cache skip the store read.
   */
  private @Nullable List<NameFilter> evictedNames;

  private int filterCapacity;
  private int filterNameCount;

  boolean isComplete() {
    return complete;
  }

  /** Returns whether {@code name}, which is not cached, is known to be absent. */
  boolean isAbsent(Name name) {
    return complete || wasNeverEvicted(name) || (ranges != null && ranges.contains(name));
  }

  private boolean wasNeverEvicted(Name name) {
    if (evictedNames == null) {
      return false;
    }
    long hash = NameFilter.hashName(name);
    for (NameFilter filter : evictedNames) {
      if (filter.mightContain(hash)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first name from {@code start} on that no covered range contains. */
  Name findEnd(Name start) {
    if (complete) {
      return Name.MAX;
    }
    Range<Name> range = ranges == null ? null : ranges.rangeContaining(start);
    return range == null ? start : range.upperEndpoint();
  }

  /** Records that every existing name in {@code [start, end)} is cached. */
  void add(Name start, Name end) {
    complete |= start.equals(Name.MIN) && end.equals(Name.MAX);
    if (!complete) {
      getRanges().add(Range.closedOpen(start, end));
      complete = findEnd(Name.MIN).equals(Name.MAX);
    }
    if (complete) {
      clear();
      complete = true;
    }
  }

  /** Records the eviction of existing {@code names}, which are sorted. */
  void evict(List<Name> names) {
    if (names.isEmpty()) {
      return;
    }
    if (complete) {
      complete = false;
      getRanges().add(Range.closedOpen(Name.MIN, Name.MAX));
      evictedNames = new ArrayList<>();
    }
    getRanges().remove(Range.closedOpen(names.getFirst(), names.getLast().getSuccessor()));
    names.forEach(this::addEvictedName);
  }

  void clear() {
    complete = false;
    ranges = null;
    dropFilters();
  }

  long getByteCount() {
    return (long) filterCapacity * NameFilter.BYTES_PER_NAME;
  }

  private void addEvictedName(Name name) {
    if (evictedNames == null) {
      return;
    }
    if (filterNameCount == filterCapacity) {
      if (evictedNames.size() == MAX_FILTER_COUNT) {
        dropFilters();
        return;
      }
      filterCapacity = Math.max(FIRST_FILTER_CAPACITY, filterCapacity * FILTER_GROWTH_FACTOR);
      filterNameCount = 0;
      evictedNames.add(new NameFilter(filterCapacity));
    }
    evictedNames.getLast().add(NameFilter.hashName(name));
    filterNameCount++;
  }

  private void dropFilters() {
    evictedNames = null;
    filterCapacity = 0;
    filterNameCount = 0;
  }

  private RangeSet<Name> getRanges() {
    if (ranges == null) {
      ranges = TreeRangeSet.create();
    }
    return ranges;
  }
}
