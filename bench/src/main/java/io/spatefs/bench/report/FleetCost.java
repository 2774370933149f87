package io.spatefs.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The namenode instances that a run used, against two reference fleets.
 *
 * @param idealInstanceSeconds of a fleet that in each second has exactly the instances that its
 *     load needs at {@code operationsPerInstanceSecond}, and at least {@code minInstanceCount}
 * @param fixedPeakInstanceSeconds of a fleet that always has the ideal fleet's largest size
 * @param operationsPerInstanceSecond the median load per instance in the seconds that had at least
 *     90% of the peak load
 */
public record FleetCost(
    int minInstanceCount,
    int maxInstanceCount,
    long instanceSeconds,
    long idealInstanceSeconds,
    long fixedPeakInstanceSeconds,
    double ratioToIdeal,
    double operationsPerInstanceSecond) {

  /** Returns null if no second of {@code series} has both load and an instance count. */
  static @Nullable FleetCost compute(List<Report.Second> series) {
    List<Report.Second> seconds =
        series.stream().filter(second -> second.instanceCount() > 0).toList();
    long peakLoad = seconds.stream().mapToLong(Report.Second::scheduledCount).max().orElse(0);
    if (peakLoad == 0) {
      return null;
    }
    double[] peakRates =
        seconds.stream()
            .filter(second -> second.scheduledCount() >= 0.9 * peakLoad)
            .mapToDouble(second -> (double) second.scheduledCount() / second.instanceCount())
            .sorted()
            .toArray();
    double instanceRate = peakRates[peakRates.length / 2];
    var actual = seconds.stream().mapToInt(Report.Second::instanceCount).summaryStatistics();
    var ideal =
        seconds.stream()
            .mapToLong(
                second ->
                    Math.max(actual.getMin(), Math.round(second.scheduledCount() / instanceRate)))
            .summaryStatistics();
    return new FleetCost(
        actual.getMin(),
        actual.getMax(),
        actual.getSum(),
        ideal.getSum(),
        ideal.getMax() * seconds.size(),
        (double) actual.getSum() / ideal.getSum(),
        instanceRate);
  }
}
