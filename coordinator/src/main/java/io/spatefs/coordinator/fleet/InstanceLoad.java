package io.spatefs.coordinator.fleet;

import io.spatefs.protocol.wire.LoadReport;
import io.spatefs.protocol.wire.Renewal;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * The rates between two load reports of one instance.
 *
 * @param utilization CPU time of the event loop per unit of time
 * @param commitLatencyMicros the mean, or 0 if no commit completed
 */
public record InstanceLoad(
    double intervalSeconds, double operationRate, double utilization, double commitLatencyMicros) {

  static final InstanceLoad NONE = new InstanceLoad(1, 0, 0, 0);

  /** Returns the median of a figure over instances, or 0 if there are none. */
  public static double computeMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  public static double computeMedianUtilization(List<Instance> instances) {
    return computeMedian(
        instances.stream().mapToDouble(instance -> instance.getLoad().utilization()));
  }

  static InstanceLoad computeBetween(Renewal earlier, Renewal later) {
    LoadReport before = earlier.getReport();
    LoadReport after = later.getReport();
    double seconds = (later.getUptimeMicros() - earlier.getUptimeMicros()) / 1e6;
    long operationCount =
        after.getReadCount()
            + after.getWriteCount()
            - before.getReadCount()
            - before.getWriteCount();
    long commitCount = after.getCommitCount() - before.getCommitCount();
    return new InstanceLoad(
        seconds,
        operationCount / seconds,
        (after.getEventLoopCpuMicros() - before.getEventLoopCpuMicros()) / 1e6 / seconds,
        commitCount == 0
            ? 0
            : (double) (after.getCommitMicros() - before.getCommitMicros()) / commitCount);
  }
}
