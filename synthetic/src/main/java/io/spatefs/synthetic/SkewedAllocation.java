package io.spatefs.synthetic;

import java.util.Random;

/** Assigns consecutive ranges of children to parents, with log-normally distributed sizes. */
final class SkewedAllocation {
  /** The weights repeat with this period, so memory does not grow with the number of parents. */
  private static final int PERIOD = 1 << 14;

  private final long parentCount;
  private final long childCount;
  private final long[] weightSums = new long[PERIOD + 1];
  private final double childrenPerWeight;

  SkewedAllocation(long seed, long parentCount, long childCount, double sigma) {
    this.parentCount = parentCount;
    this.childCount = childCount;
    // Random and StrictMath are specified exactly, so every machine computes the same ranges.
    Random random = new Random(seed);
    for (int index = 0; index < Math.min(PERIOD, parentCount); index++) {
      weightSums[index + 1] =
          weightSums[index] + 1 + (long) (1000 * StrictMath.exp(sigma * random.nextGaussian()));
    }
    childrenPerWeight = (double) childCount / Math.max(1, sumWeights(parentCount));
  }

  /** Returns the first child of {@code parent}, or the child count for the parent count. */
  long getFirstChild(long parent) {
    return parent == parentCount ? childCount : (long) (sumWeights(parent) * childrenPerWeight);
  }

  long findParent(long child) {
    long low = 0;
    long high = parentCount;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (getFirstChild(middle) <= child) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long sumWeights(long parent) {
    return parent / PERIOD * weightSums[PERIOD] + weightSums[(int) (parent % PERIOD)];
  }
}
