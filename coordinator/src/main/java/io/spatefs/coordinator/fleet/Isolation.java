package io.spatefs.coordinator.fleet;

import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.wire.InstanceState;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds instances that renew their lease but are cut off from a shard or their peers (L6). */
public final class Isolation {
  /** A single report may be the reporter's own failure. */
  private static final int MIN_REPORT_COUNT = 2;

  private Isolation() {}

  /** Returns the members that report an unreachable shard, or that no monitor reaches. */
  public static List<Instance> listIsolatedInstances(Fleet fleet) {
    List<Instance> members = fleet.listInstances(InstanceState.ACTIVE, InstanceState.DRAINING);
    int monitorCount =
        Math.clamp(members.size() - 1L, MIN_REPORT_COUNT, RoutingView.MONITORED_PEER_COUNT);
    // A member that reaches none of its peers is no evidence against any of them.
    Map<Long, Long> reportCounts =
        members.stream()
            .filter(member -> member.getReport().getUnreachablePeerIdsCount() < monitorCount)
            .flatMap(member -> member.getReport().getUnreachablePeerIdsList().stream())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

    return members.stream()
        .filter(
            instance ->
                instance.getReport().getShardUnreachable()
                    || reportCounts.getOrDefault(instance.getId(), 0L) >= monitorCount)
        .toList();
  }

  /** No peer monitors an instance on probation, so only its own report shows that it is cut off. */
  public static boolean reportsOwnIsolation(Instance instance, int activeCount) {
    return instance.getReport().getShardUnreachable()
        || instance.getReport().getUnreachablePeerIdsCount()
            >= Math.min(activeCount, RoutingView.MONITORED_PEER_COUNT);
  }
}
