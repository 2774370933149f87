package io.spatefs.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.protocol.config.Zones;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreAdminRequest.MoveReplica;
import io.spatefs.protocol.wire.StoreNodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Plans and drives online moves of replicas. An interrupted command can simply be repeated. */
public final class ReplicaMover {
  private static final int MAX_CONCURRENT_MOVES = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(30);

  private final StoreAdmin admin;
  private final Consumer<String> progressListener;

  public ReplicaMover(StoreAdmin admin, Consumer<String> progressListener) {
    this.admin = admin;
    this.progressListener = progressListener;
  }

  /** Moves every replica of {@code source}, which may be dead, to {@code target}. */
  public void replaceNode(String source, String target) {
    StoreStatus status = waitForPlacement(source);
    List<MoveReplica> moves =
        Placement.fromStatus(status).listShards(source).stream()
            .map(shard -> Placement.createMove(shard, source, target))
            .toList();
    if (!moves.isEmpty()) {
      Placement placement = Placement.fromStatus(includeTargets(status, List.of(target)));
      moves.forEach(move -> requireAllowed(placement, move, ""));
      setRetired(target, false);
    }
    retireNode(source, moves);
  }

  /** The mark comes first, so that no rebuild chooses {@code source} meanwhile. */
  private void retireNode(String source, List<MoveReplica> moves) {
    setRetired(source, true);
    executeMoves(moves);
    requireNoReplica(source);
  }

  /** Does nothing to a node that does not answer. */
  private void setRetired(String address, boolean retired) {
    admin.sendRequest(address, StoreAdminRequest.newBuilder().setSetRetired(retired).build());
  }

  private static void requireAllowed(Placement placement, MoveReplica move, String prefix) {
    Optional<String> conflict = placement.findConflict(move);
    if (conflict.isPresent()) {
      throw new StoreException(prefix + conflict.get());
    }
  }

  /** Accepts a {@code source} that had replicas earlier, so that a command can be repeated. */
  private StoreStatus waitForPlacement(String source) {
    StoreStatus status = admin.waitUntil(ReplicaMover::isPlacementStable, AVAILABILITY_TIMEOUT);
    boolean known =
        status.nodes().values().stream()
            .anyMatch(node -> node.getIdentity().getVoterAddressesList().contains(source));
    if (!known && !hasReplica(status, source)) {
      throw new StoreException("no shard has a replica on " + source);
    }
    return status;
  }

  private static boolean isPlacementStable(StoreStatus status) {
    return status.isAvailable()
        && status.shards().stream().allMatch(ShardView::isConfigurationStable);
  }

  private static boolean hasReplica(StoreStatus status, String address) {
    return status.shards().stream().anyMatch(shard -> shard.getVoterAddresses().contains(address));
  }

  /** Another command may have used {@code source} as a target. Its current moves end first. */
  private void requireNoReplica(String source) {
    StoreStatus status =
        admin.waitUntil(
            polled ->
                isPlacementStable(polled)
                    && (hasReplica(polled, source)
                        || polled.shards().stream()
                            .flatMap(shard -> shard.getMembers().stream())
                            .noneMatch(member -> member.getAddress().equals(source))),
            AVAILABILITY_TIMEOUT);
    if (hasReplica(status, source)) {
      throw new StoreException(
          "another command has moved a replica to "
              + source
              + "; repeat this one after it has ended");
    }
  }

  /** Moves an even share of the replicas, and of the preferred leaders, to {@code target}. */
  public void addNode(String target) {
    StoreStatus status =
        includeTargets(
            admin.waitUntil(StoreStatus::isHealthy, AVAILABILITY_TIMEOUT), List.of(target));
    if (!status.getZones().isEmpty() && !status.getZones().containsKey(target)) {
      throw new StoreException(Placement.describeMissingZone(target));
    }
    setRetired(target, false);
    executeMoves(Placement.fromStatus(status).planBalancing(List.of(target)));
  }

  /** Spreads the replicas of {@code source}, which may be dead, over the store's other nodes. */
  public void removeNode(String source) {
    StoreStatus status = waitForPlacement(source);
    retireNode(
        source, Placement.fromStatus(status).planRemoval(source, status.listTargetAddresses()));
    balanceLeaders();
  }

  /**
   * Separates the replicas that share a zone, and evens out the replicas and preferred leaders of
   * all running nodes that have not been removed or replaced.
   */
  public void rebalanceNodes() {
    StoreStatus status = admin.waitUntil(StoreStatus::isHealthy, AVAILABILITY_TIMEOUT);
    includeTargets(status, status.listTargetAddresses());
    Map<String, String> zones = status.getZones();
    if (!zones.isEmpty()) {
      for (String address : status.listTargetAddresses()) {
        if (!zones.containsKey(address)) {
          throw new StoreException(Placement.describeMissingZone(address));
        }
      }
      List<String> names =
          status.listTargetAddresses().stream().map(zones::get).distinct().sorted().toList();
      if (names.size() < Zones.MIN_COUNT) {
        throw new StoreException(
            "the store nodes are in the zones %s; expected at least %d zones"
                .formatted(names, Zones.MIN_COUNT));
      }
    }
    executeMoves(Placement.fromStatus(status).planBalancing(status.listTargetAddresses()));
    balanceLeaders();
  }

  private void balanceLeaders() {
    StoreStatus status = admin.waitUntil(StoreStatus::isAvailable, AVAILABILITY_TIMEOUT);
    awaitMoves(Placement.fromStatus(status).planLeaderChanges(status.listTargetAddresses()));
  }

  private static boolean isComplete(MoveReplica move, List<String> voters) {
    return move.getSourceAddress().isEmpty()
        ? voters.getFirst().equals(move.getTargetAddress())
        : !voters.contains(move.getSourceAddress());
  }

  private void executeMoves(List<MoveReplica> moves) {
    progressListener.accept(
        moves.isEmpty()
            ? "no replica has to move"
            : "moving %d replicas to %s"
                .formatted(moves.size(), String.join(", ", listTargets(moves))));
    awaitMoves(moves);
  }

  private static List<String> listTargets(List<MoveReplica> moves) {
    return moves.stream().map(MoveReplica::getTargetAddress).distinct().toList();
  }

  private void awaitMoves(List<MoveReplica> moves) {
    List<MoveReplica> remaining = new ArrayList<>(moves);
    while (!remaining.isEmpty()) {
      StoreStatus status = admin.waitUntil(StoreStatus::isAvailable, AVAILABILITY_TIMEOUT);
      Placement placement = Placement.fromStatus(includeTargets(status, listTargets(moves)));
      for (MoveReplica move : selectRunningMoves(remaining)) {
        ShardView shard = status.shards().get(move.getShard());
        if (shard.isConfigurationStable() && isComplete(move, shard.getVoterAddresses())) {
          remaining.remove(move);
          progressListener.accept(
              "shard %d is now on %s".formatted(move.getShard(), shard.getVoterAddresses()));
        } else if (shard.isConfigurationStable()) {
          requireAllowed(placement, move, "repeat this command, because the store has changed: ");
          admin.sendRequest(
              shard.findLeader().orElseThrow().getAddress(),
              StoreAdminRequest.newBuilder().setMoveReplica(move).build());
        }
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** The moves of one shard run in their order. */
  private static List<MoveReplica> selectRunningMoves(List<MoveReplica> remaining) {
    Map<Integer, MoveReplica> firstMoves = new LinkedHashMap<>();
    remaining.forEach(move -> firstMoves.putIfAbsent(move.getShard(), move));
    return firstMoves.values().stream().limit(MAX_CONCURRENT_MOVES).toList();
  }

  /** Checks {@code targets}, and adds them to {@code status}, which omits a new node. */
  private StoreStatus includeTargets(StoreStatus status, List<String> targets) {
    Map<String, StoreNodeStatus> nodes = new HashMap<>(status.nodes());
    targets.forEach(target -> nodes.putIfAbsent(target, checkTarget(target, status)));
    return new StoreStatus(nodes, status.unreachableAddresses(), status.shards());
  }

  private StoreNodeStatus checkTarget(String target, StoreStatus status) {
    StoreNodeStatus node =
        admin.sendRequiredRequest(target, StoreAdminRequest.getDefaultInstance());
    // Such a node has no disk, and ignores every move.
    if (node.getIdentity().getMember().getDiskId() == 0) {
      throw new StoreException(
          "store node "
              + target
              + " uses PostgreSQL, and has no replicas; change store.addresses instead");
    }
    String leader = status.shards().getFirst().findLeader().orElseThrow().getAddress();
    if (!StoreStatus.isCompatible(
        Objects.requireNonNull(status.nodes().get(leader)).getIdentity(),
        target,
        node.getIdentity())) {
      throw new StoreException(
          "store node "
              + target
              + " belongs to another cluster, or was started with another address, partition.count or store.shard.count");
    }
    for (ReplicaStatus replica : node.getReplicasList()) {
      if (replica.getRole() == ReplicaStatus.Role.FAILED) {
        throw new StoreException(
            "shard %d failed on %s: %s".formatted(replica.getShard(), target, replica.getDetail()));
      }
    }
    return node;
  }
}
