package io.spatefs.coordinator.assignment;

import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.coordinator.fleet.InstanceLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The share of a full load that each instance can take, because machines differ in speed. It falls
 * quickly while an instance is overloaded compared with the median one, and recovers slowly.
 */
final class InstanceSpeeds {
  private static final double SATURATED_UTILIZATION = 0.9;
  private static final double OUTLIER_UTILIZATION_FACTOR = 1.25;
  private static final int MIN_OUTLIER_PENDING_COUNT = 200;
  private static final double OUTLIER_PENDING_FACTOR = 4;

  /** Longer than the queue that one failed peer or store leader causes. */
  private static final int MIN_OVERLOADED_SAMPLE_COUNT = 4;

  private static final double DECREASE_FACTOR = 0.9;
  private static final double INCREASE_PER_SAMPLE = 0.005;
  private static final double MIN_SPEED = 0.25;

  private record Estimate(double speed, int overloadedSampleCount) {
    static final Estimate INITIAL = new Estimate(1, 0);

    Estimate addSample(boolean overloaded) {
      if (!overloaded) {
        return new Estimate(Math.min(1, speed + INCREASE_PER_SAMPLE), 0);
      }
      double factor =
          overloadedSampleCount + 1 >= MIN_OVERLOADED_SAMPLE_COUNT ? DECREASE_FACTOR : 1;
      return new Estimate(Math.max(MIN_SPEED, speed * factor), overloadedSampleCount + 1);
    }
  }

  private Map<Long, Estimate> estimates = Map.of();

  /** Called twice a second. */
  void addSample(List<Instance> instances) {
    double medianUtilization =
        InstanceLoad.computeMedian(
            instances.stream().mapToDouble(instance -> instance.getLoad().utilization()));
    double medianPendingCount =
        InstanceLoad.computeMedian(
            instances.stream()
                .mapToDouble(instance -> instance.getReport().getPendingOperationCount()));
    double maxUtilization =
        Math.max(SATURATED_UTILIZATION, OUTLIER_UTILIZATION_FACTOR * medianUtilization);
    double maxPendingCount =
        Math.max(MIN_OUTLIER_PENDING_COUNT, OUTLIER_PENDING_FACTOR * medianPendingCount);
    Map<Long, Estimate> updated = new HashMap<>();
    for (Instance instance : instances) {
      boolean overloaded =
          instance.getLoad().utilization() > maxUtilization
              || instance.getReport().getPendingOperationCount() > maxPendingCount;
      updated.put(instance.getId(), getEstimate(instance).addSample(overloaded));
    }
    estimates = updated;
  }

  double getSpeed(Instance instance) {
    return getEstimate(instance).speed;
  }

  private Estimate getEstimate(Instance instance) {
    return estimates.getOrDefault(instance.getId(), Estimate.INITIAL);
  }
}
