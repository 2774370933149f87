package io.spatefs.observability;

import io.spatefs.protocol.config.Zones;
import io.spatefs.protocol.wire.CoordinatorStatus;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.InvokerStatus;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.ShardView;
import io.spatefs.store.StoreStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Describes the zones of a cluster, and what would not survive the loss of each. */
record ZoneReport(FleetStatus fleet, StoreStatus store) {
  /** Returns the zones by name, or nothing for a cluster without zones. */
  List<ClusterStatus.Zone> listZones() {
    Map<String, String> storeZones = store.getZones();
    Stream<String> voterZones =
        Stream.concat(
                store.nodes().keySet().stream(),
                store.shards().stream().flatMap(shard -> shard.getVoterAddresses().stream()))
            .map(address -> storeZones.getOrDefault(address, Zones.NONE));
    return Stream.of(
            voterZones,
            fleet.getCoordinatorsList().stream().map(CoordinatorStatus::getZone),
            fleet.getInvokersList().stream().map(InvokerStatus::getZone))
        .flatMap(names -> names)
        .filter(name -> !name.isEmpty())
        .distinct()
        .sorted()
        .map(name -> describeZone(name, storeZones))
        .toList();
  }

  private ClusterStatus.Zone describeZone(String name, Map<String, String> storeZones) {
    List<InvokerStatus> invokers =
        fleet.getInvokersList().stream().filter(invoker -> invoker.getZone().equals(name)).toList();
    Set<Long> instanceIds = new HashSet<>();
    invokers.forEach(invoker -> instanceIds.addAll(invoker.getInstanceIdsList()));
    List<CoordinatorStatus> reachable =
        fleet.getCoordinatorsList().stream().filter(CoordinatorStatus::getReachable).toList();
    long coordinatorCount =
        reachable.stream().filter(coordinator -> coordinator.getZone().equals(name)).count();
    int otherCapacity =
        fleet.getInvokersList().stream()
            .filter(invoker -> !invoker.getZone().equals(name))
            .mapToInt(InvokerStatus::getCapacity)
            .sum();
    return new ClusterStatus.Zone(
        name,
        store.nodes().keySet().stream()
            .filter(address -> name.equals(storeZones.get(address)))
            .count(),
        coordinatorCount,
        invokers.size(),
        StatusAssembler.selectReporting(fleet.getInstancesList()).stream()
            .filter(instance -> instanceIds.contains(instance.getInstanceId()))
            .count(),
        fleet.getPool().getSparesList().stream()
            .filter(spare -> instanceIds.contains(spare.getInstanceId()))
            .count(),
        store.shards().stream()
            .filter(shard -> needsZone(shard, name, storeZones))
            .map(ShardView::shard)
            .toList(),
        coordinatorCount > 0
            && reachable.size() - coordinatorCount <= fleet.getCoordinatorsCount() / 2,
        invokers.isEmpty() ? 0 : Math.max(0, fleet.getDesiredInstanceCount() - otherCapacity));
  }

  /** With PostgreSQL, one node can serve a shard. A voter without a zone may be in any. */
  private boolean needsZone(ShardView shard, String zone, Map<String, String> storeZones) {
    List<StoreMember> current = shard.listCurrentVoters();
    long remainingCount =
        current.stream()
            .filter(voter -> !storeZones.getOrDefault(voter.getAddress(), zone).equals(zone))
            .count();
    return remainingCount < current.size()
        && remainingCount < (store.usesPostgres() ? 1 : ShardLayout.REPLICA_COUNT / 2 + 1);
  }

  /** Returns one line for each part of the cluster that the loss of one of {@code zones} stops. */
  static List<String> describeRisks(List<ClusterStatus.Zone> zones) {
    List<String> risks = new ArrayList<>();
    for (ClusterStatus.Zone zone : zones) {
      String suffix = " would not survive the loss of zone " + zone.name();
      zone.shardsAtRisk().forEach(shard -> risks.add("shard " + shard + suffix));
      if (zone.coordinatorMajorityAtRisk()) {
        risks.add("the coordinator majority" + suffix);
      }
      if (zone.instancesAtRisk() > 0) {
        risks.add(
            zone.instancesAtRisk()
                + " instances"
                + suffix
                + ": the other invokers lack the capacity");
      }
    }
    return risks;
  }
}
