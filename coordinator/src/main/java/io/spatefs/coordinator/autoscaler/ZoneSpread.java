package io.spatefs.coordinator.autoscaler;

import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.protocol.config.Zones;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Keeps the serving instances even over the zones when the fleet shrinks, or a zone returns. */
final class ZoneSpread {
  private final List<HostUsage> hosts;
  private final Map<Long, String> zonesByInstance = new HashMap<>();

  ZoneSpread(List<HostUsage> hosts) {
    this.hosts = hosts;
    for (HostUsage usage : hosts) {
      usage.host().instanceIds().forEach(id -> zonesByInstance.put(id, usage.host().zone()));
    }
  }

  /** The zone is unknown while the instance's invoker is unavailable. */
  String findZone(Instance instance) {
    return zonesByInstance.getOrDefault(instance.getId(), Zones.NONE);
  }

  private Map<String, List<Instance>> groupByZone(List<Instance> instances) {
    return instances.stream().collect(Collectors.groupingBy(this::findZone));
  }

  /** Returns the first of those {@code candidates} whose zone has the most of {@code active}. */
  Instance selectFromFullestZone(List<Instance> candidates, List<Instance> active) {
    Map<String, List<Instance>> groups = groupByZone(active);
    return candidates.stream()
        .max(
            Comparator.comparingInt(
                instance -> groups.getOrDefault(findZone(instance), List.of()).size()))
        .orElseThrow();
  }

  /** Returns how many of {@code active} would move from the fullest zone to the emptiest. */
  int countMisplaced(List<Instance> active) {
    Map<String, List<Instance>> groups = groupByZone(active);
    if (hosts.isEmpty() || groups.containsKey(Zones.NONE)) {
      return 0;
    }
    var statistics =
        hosts.stream()
            .mapToInt(usage -> groups.getOrDefault(usage.host().zone(), List.of()).size())
            .summaryStatistics();
    return (statistics.getMax() - statistics.getMin()) / 2;
  }

  /** Returns a host for an instance of the fullest zone, if that would get no fewer cores there. */
  Optional<HostUsage> findRelocationTarget() {
    int maxCount = hosts.stream().mapToInt(usage -> usage.zone().servingCount()).max().orElse(0);
    double maxLoad =
        hosts.stream()
            .filter(usage -> usage.zone().servingCount() == maxCount)
            .mapToDouble(usage -> (double) usage.runningCount() / usage.host().coreCount())
            .max()
            .orElse(0);
    return hosts.stream()
        .filter(usage -> usage.host().acceptsStart() && !usage.avoided())
        .filter(usage -> usage.zone().servingCount() + 1 < maxCount)
        .filter(
            usage ->
                usage.hasCoresBeside(usage.runningCount())
                    || (usage.runningCount() + 1.0) / usage.host().coreCount() <= maxLoad)
        .min(HostUsage.SERVICE_ORDER);
  }
}
