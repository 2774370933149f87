package io.spatefs.coordinator.autoscaler;

/**
 * What the fleet runs on, and how it can grow.
 *
 * @param warmSpareCount the suspended spares, which can take load within a second
 * @param starved whether the instances wait for cores
 * @param settled whether the last change of the fleet has taken effect
 */
record FleetResources(
    int instanceCount, int warmSpareCount, int coreCount, boolean starved, boolean settled) {

  /** Returns the number of busy instances that do not compete for cores. */
  int getUncontendedCount() {
    return coreCount / HostUsage.CORES_PER_BUSY_INSTANCE;
  }
}
