package io.spatefs.coordinator.autoscaler;

/**
 * What the fleet runs on, and how it can grow.
 *
 * @param warmSpareCount the suspended spares, which can take load within a second
 * @param saturatedCapacity how many instances with a saturated event loop the machines can run
 * @param starved whether the instances wait for cores
 * @param settled whether the last change of the fleet has taken effect
 */
public record FleetResources(
    int instanceCount,
    int warmSpareCount,
    int coreCount,
    int saturatedCapacity,
    boolean starved,
    boolean settled) {

  /** Returns the number of busy instances that do not compete for cores. */
  int getUncontendedCount() {
    return coreCount / HostUsage.CORES_PER_BUSY_INSTANCE;
  }
}
