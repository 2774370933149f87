package io.spatefs.client.content;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.util.List;

/** Chooses the extents that a writer copies into one blob when a file has too many. */
final class Compaction {
  /** The extents with the indexes {@code [start, end)}. */
  record Range(int start, int end) {}

  private Compaction() {}

  /**
   * Returns the range that is long enough and has the smallest share in its longest extent or gap.
   * A copy then multiplies the length of the extent that holds a byte, so appending copies each
   * byte a logarithmic number of times. Choosing the fewest bytes would be quadratic.
   */
  static Range selectRange(List<Extent> extents) {
    int count = extents.size();
    int minCount = Math.max(2, count - ExtentMap.MAX_STORED_EXTENTS + 1);
    Range best = new Range(0, count);
    double bestShare = 1;
    for (int start = 0; start + minCount <= count; start++) {
      long startOffset = extents.get(start).getFileOffset();
      long endOffset = startOffset;
      long maxLength = 0;
      for (int index = start; index < count; index++) {
        Extent extent = extents.get(index);
        maxLength =
            Math.max(maxLength, Math.max(extent.getLength(), extent.getFileOffset() - endOffset));
        endOffset = ExtentMap.getEnd(extent);
        double share = (double) maxLength / (double) (endOffset - startOffset);
        if (index + 1 - start >= minCount && share < bestShare) {
          best = new Range(start, index + 1);
          bestShare = share;
        }
      }
    }
    return best;
  }
}
