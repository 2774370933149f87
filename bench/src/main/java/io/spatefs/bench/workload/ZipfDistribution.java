package io.spatefs.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws index i with a probability proportional to 1 / (i + 1)^exponent. */
final class ZipfDistribution {
  private final double[] cumulativeWeights;

  ZipfDistribution(int count, double exponent) {
    cumulativeWeights =
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  int drawIndex(RandomGenerator random) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    return index < 0 ? -index - 1 : index;
  }
}
