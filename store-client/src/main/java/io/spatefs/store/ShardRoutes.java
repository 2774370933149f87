package io.spatefs.store;

import io.spatefs.protocol.wire.ShardRoute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What a store client knows of each shard's replicas and leader. It affects speed only. */
final class ShardRoutes {
  private final Route[] routesByPartition;

  /** The configured nodes and every node that a redirect has named. */
  private final List<String> knownAddresses;

  ShardRoutes(ShardLayout layout, List<String> addresses) {
    routesByPartition = new Route[layout.partitionCount()];
    knownAddresses = new ArrayList<>(addresses);
    for (int shard = 0; shard < layout.shardCount(); shard++) {
      addRoute(layout.createRoute(shard).build(), layout.selectInitialReplicas(shard, addresses));
    }
  }

  Route getRoute(int partition) {
    return routesByPartition[partition];
  }

  /** Learns from the redirect that {@code sender} returned for {@code partition}. */
  void applyRedirect(int partition, String sender, ShardRoute redirect) {
    Route route = getRoute(partition);
    if (route.firstPartition != redirect.getFirstPartition()
        || route.endPartition != redirect.getEndPartition()) {
      // The store was formatted with another shard count than this client assumed.
      route = addRoute(redirect, route.replicas);
    }
    redirect.getReplicasList().stream()
        .filter(address -> !knownAddresses.contains(address))
        .forEach(knownAddresses::add);
    boolean current = redirect.getTerm() >= route.term && redirect.getReplicasCount() > 0;
    if (current) {
      route.term = redirect.getTerm();
      route.replicas = redirect.getReplicasList();
    }
    if (current && !redirect.getLeader().isEmpty()) {
      route.target = redirect.getLeader();
    } else {
      route.avoidTarget(sender);
    }
  }

  private Route addRoute(ShardRoute range, List<String> replicas) {
    Route route = new Route(range, replicas);
    Arrays.fill(routesByPartition, route.firstPartition, route.endPartition, route);
    return route;
  }

  /** The route to one shard. */
  final class Route {
    private final int firstPartition;
    private final int endPartition;
    private List<String> replicas;
    private String target;
    private long term;
    private int replicaCursor;
    private int addressCursor;

    private Route(ShardRoute range, List<String> replicas) {
      this.firstPartition = range.getFirstPartition();
      this.endPartition = range.getEndPartition();
      this.replicas = replicas;
      this.target = replicas.getFirst();
    }

    /** Returns the presumed leader. */
    String getTarget() {
      return target;
    }

    List<String> getReplicas() {
      return replicas;
    }

    /** Until a node has confirmed the replicas, all of them may be in one lost zone. */
    List<String> listPossibleReplicas() {
      return term == 0
          ? Stream.concat(replicas.stream(), knownAddresses.stream()).distinct().toList()
          : replicas;
    }

    /** Tries the replicas in turn, and then one other node, in case all of them have moved. */
    void avoidTarget(String address) {
      if (target.equals(address)) {
        replicaCursor = (replicaCursor + 1) % (replicas.size() + 1);
        if (replicaCursor < replicas.size()) {
          target = replicas.get(replicaCursor);
        } else {
          addressCursor = (addressCursor + 1) % knownAddresses.size();
          target = knownAddresses.get(addressCursor);
        }
      }
    }
  }
}
