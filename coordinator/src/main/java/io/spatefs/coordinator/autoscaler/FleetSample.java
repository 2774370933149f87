package io.spatefs.coordinator.autoscaler;

import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.coordinator.fleet.InstanceLoad;
import java.time.Duration;
import java.util.List;

/**
 * The load of the fleet at one time.
 *
 * @param operationRate operations executed per second; refused ones would count once per retry
 * @param cpuSecondsPerOperation of the event loops of warm instances, or 0 if there are none
 * @param utilization the mean of all event loops
 * @param pendingCount unanswered operations of all instances
 * @param medianPendingCount unanswered operations of the median instance
 * @param medianCommitMicros commit latency of the median instance that committed
 */
record FleetSample(
    double operationRate,
    double cpuSecondsPerOperation,
    double utilization,
    long connectionCount,
    long pendingCount,
    double medianPendingCount,
    double medianCommitMicros) {
  /** Interpreted code costs many times more, so younger instances would cause more scale-out. */
  private static final Duration WARM_UPTIME = Duration.ofSeconds(10);

  static FleetSample measure(List<Instance> instances) {
    List<InstanceLoad> loads = instances.stream().map(Instance::getLoad).toList();
    List<InstanceLoad> warmLoads =
        instances.stream()
            .filter(instance -> instance.getUptime().compareTo(WARM_UPTIME) >= 0)
            .map(Instance::getLoad)
            .toList();
    double warmRate = warmLoads.stream().mapToDouble(InstanceLoad::operationRate).sum();
    return new FleetSample(
        loads.stream().mapToDouble(InstanceLoad::operationRate).sum(),
        warmRate == 0
            ? 0
            : warmLoads.stream().mapToDouble(InstanceLoad::utilization).sum() / warmRate,
        loads.stream().mapToDouble(InstanceLoad::utilization).average().orElse(0),
        instances.stream().mapToLong(instance -> instance.getReport().getConnectionCount()).sum(),
        instances.stream()
            .mapToLong(instance -> instance.getReport().getPendingOperationCount())
            .sum(),
        InstanceLoad.computeMedian(
            instances.stream()
                .mapToDouble(instance -> instance.getReport().getPendingOperationCount())),
        InstanceLoad.computeMedian(
            loads.stream()
                .mapToDouble(InstanceLoad::commitLatencyMicros)
                .filter(micros -> micros > 0)));
  }
}
