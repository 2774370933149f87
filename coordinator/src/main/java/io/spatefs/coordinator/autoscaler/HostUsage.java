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
record HostUsage(Host host, ZoneUsage zone, boolean avoided, int runningCount, int freeCoreCount) {
  /** Orders hosts for an instance that will serve, the best first. */
  static final Comparator<HostUsage> SERVICE_ORDER =
      Comparator.comparing(HostUsage::avoided)
          .thenComparingInt(usage -> usage.rankZone(usage.runningCount, usage.zone.servingCount()))
          .thenComparingDouble(usage -> usage.computeLoad(usage.runningCount + 1))
          .thenComparingInt(usage -> usage.zone.servingCount());

  /** Orders hosts for a new spare, the best first. */
  static final Comparator<HostUsage> SPARE_ORDER =
      Comparator.comparing(HostUsage::avoided)
          .thenComparingInt(
              usage -> usage.rankZone(usage.host.instanceIds().size(), usage.zone.spareCount()))
          .thenComparingDouble(
              usage -> (usage.host.instanceIds().size() + 1.0) / usage.host.coreCount())
          .thenComparing(SERVICE_ORDER);

  /** Its event loop, the collector, the compiler and the kernel's work for its packets. */
  static final int CORES_PER_BUSY_INSTANCE = 4;

  private static final int CORES_PER_TRAINING = 2;

  /**
   * In a {@code busy} fleet every instance needs its cores, because a spare may resume at any time.
   */
  static HostUsage measure(Host host, ZoneUsage zone, Fleet fleet, boolean avoided, boolean busy) {
    int runningCount = 0;
    int freeCoreCount = host.coreCount();
    for (long instanceId : host.instanceIds()) {
      Instance instance = fleet.findInstance(instanceId);
      runningCount += isWaitingSpare(instanceId, fleet) ? 0 : 1;
      if (busy) {
        freeCoreCount -= CORES_PER_BUSY_INSTANCE;
      } else if (instance == null
          || instance.getReport().getTrainingState() == TrainingState.TRAINING) {
        freeCoreCount -= CORES_PER_TRAINING;
      }
    }
    return new HostUsage(host, zone, avoided, runningCount, freeCoreCount);
  }

  static boolean isWaitingSpare(long instanceId, Fleet fleet) {
    Instance instance = fleet.findInstance(instanceId);
    return instance == null
        ? fleet.getStartingSpareIds().contains(instanceId)
        : instance.isSpare() && instance.getState() != InstanceState.RESUMING;
  }

  /** The emptiest zone comes first, unless it is so small that its instances would share cores. */
  private int rankZone(int hostCount, int zoneCount) {
    return host.zone().isEmpty() || hasCoresBeside(hostCount) ? zoneCount : Integer.MAX_VALUE;
  }

  /** Returns whether one more instance than {@code instanceCount} has cores of its own. */
  boolean hasCoresBeside(int instanceCount) {
    return instanceCount < Math.max(1, host.coreCount() / CORES_PER_BUSY_INSTANCE);
  }

  double computeLoad(int instanceCount) {
    return instanceCount / host.estimateReliableCores();
  }

  boolean allowsTraining() {
    return freeCoreCount > 0;
  }
}
