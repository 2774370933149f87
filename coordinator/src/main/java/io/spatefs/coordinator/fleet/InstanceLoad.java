package io.spatefs.coordinator.fleet;

import io.spatefs.protocol.wire.LoadReport;
import io.spatefs.protocol.wire.PartitionLoad;
import io.spatefs.protocol.wire.Renewal;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * The rates between two load reports of one instance.
 *
 * @param utilization CPU time of the event loop per unit of time
 * @param commitLatencyMicros the mean, or 0 if no commit completed
 * @param backgroundUtilization CPU time of the other threads per unit of time
 */
public record InstanceLoad(
    double intervalSeconds,
    double operationRate,
    double relayRate,
    double utilization,
    double commitLatencyMicros,
    double backgroundUtilization) {

  static final InstanceLoad NONE = new InstanceLoad(1, 0, 0, 0, 0, 0);

  /** The CPU time of a write, in reads. */
  private static final double WRITE_COST = 3;

  public static final double SATURATED_UTILIZATION = 0.8;
  private static final double COMPILING_UTILIZATION = 0.3;

  public boolean isSaturated() {
    return utilization > SATURATED_UTILIZATION;
  }

  /** Returns the CPU time of all the work in {@code load}, in reads. */
  public static double computeCost(PartitionLoad load) {
    return load.getReadCount() + WRITE_COST * load.getWriteCount() + load.getExtraCost();
  }

  /** Returns whether the compiler is at work, or else the collector because of a high load. */
  boolean isCompiling() {
    return backgroundUtilization > COMPILING_UTILIZATION;
  }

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
    long loopMicros = after.getEventLoopCpuMicros() - before.getEventLoopCpuMicros();
    return new InstanceLoad(
        seconds,
        operationCount / seconds,
        (after.getRelayedCount() - before.getRelayedCount()) / seconds,
        loopMicros / 1e6 / seconds,
        commitCount == 0
            ? 0
            : (double) (after.getCommitMicros() - before.getCommitMicros()) / commitCount,
        (after.getProcessCpuMicros() - before.getProcessCpuMicros() - loopMicros) / 1e6 / seconds);
  }
}
