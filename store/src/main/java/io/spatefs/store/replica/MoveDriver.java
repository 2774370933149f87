package io.spatefs.store.replica;

import com.google.common.cache.CacheBuilder;
import io.spatefs.protocol.wire.StoreAdminRequest.MoveReplica;
import io.spatefs.store.Placement;
import io.spatefs.store.RebuildPlanner;
import io.spatefs.store.ShardView;
import io.spatefs.store.StoreStatus;
import io.spatefs.store.raft.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances the changes of voters of the shards that this node leads. */
final class MoveDriver {
  private static final Logger LOG = LoggerFactory.getLogger(MoveDriver.class);

  /** Longer than an operator's command needs to repeat its request while a node is silent. */
  private static final Duration REQUEST_PRECEDENCE = Duration.ofSeconds(10);

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final Map<Integer, MoveReplica> requestedMoves = new ConcurrentHashMap<>();
  private final Map<Integer, MoveReplica> recentRequests =
      CacheBuilder.newBuilder()
          .expireAfterWrite(REQUEST_PRECEDENCE)
          .<Integer, MoveReplica>build()
          .asMap();
  private final Map<Integer, MoveReplica> rebuilds = new ConcurrentHashMap<>();

  MoveDriver(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Thread-safe. */
  void requestMove(MoveReplica move) {
    recentRequests.put(move.getShard(), move);
    requestedMoves.put(move.getShard(), move);
  }

  /** Returns the nodes that the next poll must include. */
  List<String> listTargetAddresses() {
    return Stream.concat(recentRequests.values().stream(), rebuilds.values().stream())
        .map(MoveReplica::getTargetAddress)
        .toList();
  }

  void advanceMoves(StoreStatus status) {
    var planner = new RebuildPlanner(status);
    Placement placement = Placement.fromStatus(status);
    for (ShardView view : status.shards()) {
      int shard = view.shard();
      Optional<MoveReplica> requested =
          Optional.ofNullable(requestedMoves.remove(shard))
              .filter(move -> placement.findConflict(move).isEmpty());
      Optional<MoveReplica> explicit = findReplacementOfDisk(view).or(() -> requested);
      boolean mayRebuild =
          explicit.isEmpty()
              && !recentRequests.containsKey(shard)
              && view.findLeader().equals(Optional.of(context.getMember()));
      Optional<MoveReplica> rebuild = mayRebuild ? planner.findMove(shard) : Optional.empty();
      ShardReplica replica = replicas.findReplica(shard);
      updateRebuild(view, rebuild, replica);
      MoveReplica next = explicit.or(() -> rebuild).orElse(null);
      if (replica != null && next != null) {
        status
            .findMember(next.getTargetAddress())
            .ifPresent(target -> replica.advanceMove(next.getSourceAddress(), target, view));
      }
    }
  }

  /** A voter whose node has come back with an empty disk is replaced before any other move. */
  private static Optional<MoveReplica> findReplacementOfDisk(ShardView view) {
    return view.getNewestReplica().getVotersList().stream()
        .filter(view::hasOtherDisk)
        .map(voter -> Placement.createMove(view.shard(), voter.getAddress(), voter.getAddress()))
        .findFirst();
  }

  private void updateRebuild(
      ShardView view, Optional<MoveReplica> rebuild, @Nullable ShardReplica replica) {
    int shard = view.shard();
    MoveReplica previous = rebuilds.remove(shard);
    rebuild.ifPresent(move -> rebuilds.put(shard, move));
    if (replica == null) {
      return;
    }
    // The limit outlasts a cancelled rebuild, whose download continues until the shard is healthy.
    if (rebuild.isPresent() || view.isHealthy() || recentRequests.containsKey(shard)) {
      replica.getRaft().setRateLimitedReader(rebuild.map(MoveReplica::getTargetAddress).orElse(""));
    }
    if (rebuild.equals(Optional.ofNullable(previous))) {
      return;
    }
    if (previous != null) {
      // The lost node may be back. Its target deletes the unfinished copy once the shard is
      // healthy.
      replica.cancelMove();
    }
    rebuild.ifPresent(
        move ->
            LOG.warn(
                "Shard {}: rebuilding the replica of the lost node {} on {}",
                shard,
                move.getSourceAddress(),
                move.getTargetAddress()));
  }
}
