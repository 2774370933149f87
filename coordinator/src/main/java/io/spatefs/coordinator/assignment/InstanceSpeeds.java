package io.spatefs.coordinator.assignment;

import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.coordinator.fleet.InstanceLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The share of a full load that each instance can take, because machines differ in speed. It falls
 * quickly while an instance is overloaded or slow to respond, compared with the median one, and
 * recovers slowly.
 */
final class InstanceSpeeds {
  private static final double SATURATED_UTILIZATION = 0.9;
  private static final double OUTLIER_UTILIZATION_FACTOR = 1.25;
  private static final int MIN_OUTLIER_PENDING_COUNT = 200;
  private static final double OUTLIER_PENDING_FACTOR = 4;

  private static final double OUTLIER_DELAY_FACTOR = 1.5;
  private static final double OUTLIER_DELAY_MARGIN_MICROS = 1_500;

  /** One pause must not count as seconds of slowness. */
  private static final double MAX_DELAY_SAMPLE_MICROS = 30_000;

  private static final double DELAY_SAMPLE_WEIGHT = 0.3;

  /** Longer than the queue that one failed peer or store leader causes. */
  private static final int MIN_OVERLOADED_SAMPLE_COUNT = 4;

  private static final double DECREASE_FACTOR = 0.9;
  private static final double INCREASE_PER_SAMPLE = 0.005;
  private static final double MIN_SPEED = 0.1;

  private record Estimate(double speed, int overloadedSampleCount, double delayMicros) {
    static final Estimate INITIAL = new Estimate(1, 0, 0);

    Estimate addSample(boolean overloaded, double newDelayMicros) {
      if (!overloaded) {
        return new Estimate(Math.min(1, speed + INCREASE_PER_SAMPLE), 0, newDelayMicros);
      }
      double factor =
          overloadedSampleCount + 1 >= MIN_OVERLOADED_SAMPLE_COUNT ? DECREASE_FACTOR : 1;
      return new Estimate(
          Math.max(MIN_SPEED, speed * factor), overloadedSampleCount + 1, newDelayMicros);
    }
  }

  private Map<Long, Estimate> estimates = Map.of();

  /** Called twice a second. */
  void addSample(List<Instance> instances) {
    double medianUtilization = InstanceLoad.computeMedianUtilization(instances);
    double medianPendingCount =
        InstanceLoad.computeMedian(
            instances.stream()
                .mapToDouble(instance -> instance.getReport().getPendingOperationCount()));
    double maxUtilization =
        Math.max(SATURATED_UTILIZATION, OUTLIER_UTILIZATION_FACTOR * medianUtilization);
    double maxPendingCount =
        Math.max(MIN_OUTLIER_PENDING_COUNT, OUTLIER_PENDING_FACTOR * medianPendingCount);
    double maxDelayMicros =
        OUTLIER_DELAY_MARGIN_MICROS
            + OUTLIER_DELAY_FACTOR
                * InstanceLoad.computeMedian(
                    instances.stream().mapToDouble(this::computeDelayMicros));
    Map<Long, Estimate> updated = new HashMap<>();
    for (Instance instance : instances) {
      double delayMicros = computeDelayMicros(instance);
      boolean overloaded =
          instance.getLoad().utilization() > maxUtilization
              || instance.getReport().getPendingOperationCount() > maxPendingCount
              || delayMicros > maxDelayMicros;
      updated.put(instance.getId(), getEstimate(instance).addSample(overloaded, delayMicros));
    }
    estimates = updated;
  }

  double getSpeed(Instance instance) {
    return getEstimate(instance).speed;
  }

  private double computeDelayMicros(Instance instance) {
    double sampleMicros =
        Math.min(MAX_DELAY_SAMPLE_MICROS, instance.getReport().getRenewalDelayMicros());
    return DELAY_SAMPLE_WEIGHT * sampleMicros
        + (1 - DELAY_SAMPLE_WEIGHT) * getEstimate(instance).delayMicros;
  }

  private Estimate getEstimate(Instance instance) {
    return estimates.getOrDefault(instance.getId(), Estimate.INITIAL);
  }
}
