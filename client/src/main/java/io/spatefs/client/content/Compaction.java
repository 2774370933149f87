package io.spatefs.client.content;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the extents that a writer copies into one blob when a file has many small ones. */
final class Compaction {
  /** Larger extents are never merged: reading them costs more than opening their blobs. */
  private static final long MAX_SMALL_BYTES = 256 << 10;

  private static final int MAX_NEIGHBOR_COUNT = 2 * ExtentMap.MAX_INLINE_EXTENTS;

  /** The extents with the indexes {@code [start, end)}. */
  record Range(int start, int end) {}

  private Compaction() {}

  /** A copy of a source would be readable without the source's permission. */
  static boolean isMergeable(@Nullable Extent first, @Nullable Extent second) {
    return first != null
        && second != null
        && !ExtentMap.isExternal(first)
        && !ExtentMap.isExternal(second)
        && ExtentMap.getEnd(first) == second.getFileOffset()
        && Math.max(first.getLength(), second.getLength()) < MAX_SMALL_BYTES;
  }

  /** Returns adjacent small extents around {@code position}, or none if there are few. */
  static List<Extent> selectNear(PublishedExtents extents, long position) throws IOException {
    Extent center = extents.findPrevious(position);
    if (center == null) {
      return List.of();
    }
    Deque<Extent> run = new ArrayDeque<>(List.of(center));
    while (run.size() < MAX_NEIGHBOR_COUNT) {
      Extent previous = extents.findPrevious(run.getFirst().getFileOffset());
      if (previous == null || !isMergeable(previous, run.getFirst())) {
        break;
      }
      run.addFirst(previous);
    }
    while (run.size() < 2 * MAX_NEIGHBOR_COUNT) {
      Extent next = extents.findNext(ExtentMap.getEnd(run.getLast()));
      if (next == null || !isMergeable(run.getLast(), next)) {
        break;
      }
      run.addLast(next);
    }
    if (run.size() < ExtentMap.MAX_INLINE_EXTENTS) {
      return List.of();
    }
    List<Extent> candidates = List.copyOf(run);
    Range range = selectRange(candidates);
    return candidates.subList(range.start(), range.end());
  }

  /**
   * Returns the range that is long enough and has the smallest share in its longest extent. A copy
   * then multiplies the length of the extent that holds a byte, so appending copies each byte a
   * logarithmic number of times. Choosing the fewest bytes would be quadratic.
   */
  static Range selectRange(List<Extent> extents) {
    int count = extents.size();
    int minCount = Math.max(2, count - ExtentMap.MAX_INLINE_EXTENTS + 2);
    Range best = new Range(0, count);
    double bestShare = 1;
    for (int start = 0; start + minCount <= count; start++) {
      long startOffset = extents.get(start).getFileOffset();
      long maxLength = 0;
      for (int index = start; index < count; index++) {
        Extent extent = extents.get(index);
        maxLength = Math.max(maxLength, extent.getLength());
        double share = (double) maxLength / (double) (ExtentMap.getEnd(extent) - startOffset);
        if (index + 1 - start >= minCount && share < bestShare) {
          best = new Range(start, index + 1);
          bestShare = share;
        }
      }
    }
    return best;
  }
}
