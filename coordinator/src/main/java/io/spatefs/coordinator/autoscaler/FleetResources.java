package io.spatefs.coordinator.autoscaler;

/**
 * What the fleet runs on, and how it can grow.
 *
 * @param warmSpareCount the suspended spares, which can take load within a second
 * @param starved whether the instances wait for cores
 * @param settled whether the last change of the fleet has taken effect
 */
record FleetResources(
    int instanceCount,
    int warmSpareCount,
    int coreCount,
    int idleCoreCount,
    boolean starved,
    boolean settled) {
  /** One for its event loop, and one for its packets and other threads. */
  private static final int IDLE_CORES_PER_ADDED_INSTANCE = 2;

  /** Returns the number of busy instances that do not compete for cores. */
  int getUncontendedCount() {
    return coreCount / HostUsage.CORES_PER_BUSY_INSTANCE;
  }

  /** Returns the size to which the fleet can grow without taking CPU time from anything. */
  int getCountWithIdleCores() {
    return Math.clamp(
        instanceCount + idleCoreCount / IDLE_CORES_PER_ADDED_INSTANCE,
        getUncontendedCount(),
        coreCount);
  }
}
