package io.spatefs.namenode.cache;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The names of one directory that are known to be absent unless they are cached. */
final class Coverage {
  private boolean complete;
  private @Nullable RangeSet<Name> ranges;

  boolean isComplete() {
    return complete;
  }

  /** Returns whether {@code name}, which is not cached, is known to be absent. */
  boolean isAbsent(Name name) {
    return complete || (ranges != null && ranges.contains(name));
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
    }
    getRanges().remove(Range.closedOpen(names.getFirst(), names.getLast().getSuccessor()));
  }

  void clear() {
    complete = false;
    ranges = null;
  }

  private RangeSet<Name> getRanges() {
    if (ranges == null) {
      ranges = TreeRangeSet.create();
    }
    return ranges;
  }
}
