package io.spatefs.coordinator.fleet;

import java.time.Duration;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The medians of the instances that own partitions. What they show has a common cause, so it is no
 * evidence against one instance.
 */
record FleetCondition(
    double schedulingDelayMicros,
    double admissionDelayMicros,
    double utilization,
    double operationRate) {

  static final FleetCondition IDLE = new FleetCondition(0, 0, 0, 0);

  /** An instance is slow above this multiple of the median delay, plus the margin. */
  private static final double SLOW_DELAY_FACTOR = 3;

  private static final double MARGIN_MICROS = 10_000;

  /** Above this, an event loop is delayed by its own work. */
  private static final double MAX_STARVED_UTILIZATION = 0.5;

  static FleetCondition measure(List<Instance> owners) {
    return new FleetCondition(
        computeMedian(owners, owner -> owner.getQueueingDelay().scheduling.getSmoothedMicros()),
        computeMedian(owners, owner -> owner.getQueueingDelay().admission.getSmoothedMicros()),
        InstanceLoad.computeMedianUtilization(owners),
        computeMedian(owners, owner -> owner.getLoad().operationRate()));
  }

  private static double computeMedian(List<Instance> owners, ToDoubleFunction<Instance> figure) {
    return InstanceLoad.computeMedian(owners.stream().mapToDouble(figure));
  }

  double getSlowDelayMicros() {
    return MARGIN_MICROS + SLOW_DELAY_FACTOR * (schedulingDelayMicros + admissionDelayMicros);
  }

  /** Returns whether the instances already have as much load as they can execute. */
  boolean isAtCapacity() {
    return admissionDelayMicros > MARGIN_MICROS || utilization > InstanceLoad.SATURATED_UTILIZATION;
  }

  /** Returns whether the instances wait for a core for longer than {@code renewalInterval}. */
  boolean isStarved(Duration renewalInterval) {
    return schedulingDelayMicros * 1_000 > renewalInterval.toNanos()
        && utilization < MAX_STARVED_UTILIZATION;
  }
}
