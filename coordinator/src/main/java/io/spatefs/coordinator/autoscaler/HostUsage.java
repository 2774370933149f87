package io.spatefs.coordinator.autoscaler;

import io.spatefs.coordinator.fleet.Fleet;
import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.platform.Host;
import io.spatefs.protocol.wire.InstanceState;
import io.spatefs.protocol.wire.TrainingState;
import java.util.Comparator;

/**
 * What the instances of one host do, which decides where the next one starts or resumes.
 *
 * @param avoided whether the host has been slow or unreliable recently
 * @param runningCount the instances that serve or will serve, which omits waiting spares
 * @param freeCoreCount the cores that no busy instance and no training needs
 */
record HostUsage(Host host, boolean avoided, int runningCount, int freeCoreCount) {
  /** Orders hosts for an instance that will serve, the best first. */
  static final Comparator<HostUsage> SERVICE_ORDER =
      Comparator.comparing(HostUsage::avoided)
          .thenComparingDouble(
              usage -> (usage.runningCount + 1.0) / usage.host.estimateReliableCores());

  /** Orders hosts for a new spare, the best first. */
  static final Comparator<HostUsage> SPARE_ORDER =
      Comparator.comparing(HostUsage::avoided)
          .thenComparingDouble(
              usage -> (usage.host.instanceIds().size() + 1.0) / usage.host.coreCount())
          .thenComparing(SERVICE_ORDER);

  /** Its event loop, the collector, the compiler and the kernel's work for its packets. */
  static final int CORES_PER_BUSY_INSTANCE = 4;

  private static final int CORES_PER_TRAINING = 3;

  /**
   * In a {@code busy} fleet every instance needs its cores, because a spare may resume at any time.
   */
  static HostUsage measure(Host host, Fleet fleet, boolean avoided, boolean busy) {
    int runningCount = 0;
    int freeCoreCount = host.coreCount();
    for (long instanceId : host.instanceIds()) {
      Instance instance = fleet.findInstance(instanceId);
      boolean waiting =
          instance == null
              ? fleet.getStartingSpareIds().contains(instanceId)
              : instance.isSpare() && instance.getState() != InstanceState.RESUMING;
      runningCount += waiting ? 0 : 1;
      if (busy) {
        freeCoreCount -= CORES_PER_BUSY_INSTANCE;
      } else if (instance == null
          || instance.getReport().getTrainingState() == TrainingState.TRAINING) {
        freeCoreCount -= CORES_PER_TRAINING;
      }
    }
    return new HostUsage(host, avoided, runningCount, freeCoreCount);
  }

  boolean allowsTraining() {
    return freeCoreCount > 0;
  }
}
