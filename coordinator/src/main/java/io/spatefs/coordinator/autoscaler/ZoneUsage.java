package io.spatefs.coordinator.autoscaler;

import io.spatefs.coordinator.fleet.Fleet;
import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.platform.Host;
import io.spatefs.protocol.wire.InstanceState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What the instances of one zone do.
 *
 * @param servingCount the instances that serve or will serve, and are not about to be replaced
 * @param spareCount the waiting and starting spares that are not about to be replaced
 * @param lost whether all of its running instances are silent. That shows a power loss seconds
 *     before the silence of its invokers does.
 */
record ZoneUsage(int servingCount, int spareCount, boolean lost) {
  /** Of every host of a cluster without zones. */
  static final ZoneUsage NONE = new ZoneUsage(0, 0, false);

  static Map<String, ZoneUsage> measureZones(
      List<Host> hosts, Fleet fleet, Predicate<Instance> expired) {
    Map<String, List<Long>> idsByZone = new HashMap<>();
    for (Host host : hosts) {
      if (!host.zone().isEmpty()) {
        idsByZone.computeIfAbsent(host.zone(), _ -> new ArrayList<>()).addAll(host.instanceIds());
      }
    }
    Map<String, ZoneUsage> zones = new HashMap<>();
    idsByZone.forEach((zone, ids) -> zones.put(zone, measureZone(ids, fleet, expired)));
    return zones;
  }

  private static ZoneUsage measureZone(
      List<Long> instanceIds, Fleet fleet, Predicate<Instance> expired) {
    int servingCount = 0;
    int spareCount = 0;
    List<Instance> running = new ArrayList<>();
    for (long instanceId : instanceIds) {
      Instance instance = fleet.findInstance(instanceId);
      if (instance != null && !instance.isSpare() && !instance.isSuspended()) {
        running.add(instance);
      }
      if (instance != null && expired.test(instance)) {
        continue;
      }
      if (HostUsage.isWaitingSpare(instanceId, fleet)) {
        spareCount++;
      } else if (instance == null
          || instance.isSpare()
          || instance.getState() == InstanceState.ACTIVE) {
        servingCount++;
      }
    }
    return new ZoneUsage(
        servingCount,
        spareCount,
        !running.isEmpty() && running.stream().allMatch(fleet::isSuspected));
  }
}
