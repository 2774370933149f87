package io.spatefs.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreAdminRequest.MoveReplica;
import io.spatefs.protocol.wire.StoreNodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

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
    List<MoveReplica> moves = new ArrayList<>();
    for (ShardView shard : waitForPlacement(source).shards()) {
      if (shard.getVoterAddresses().contains(source)) {
        if (shard.getVoterAddresses().contains(target)) {
          throw new StoreException(
              "store node %s already has a replica of shard %d".formatted(target, shard.shard()));
        }
        moves.add(createMove(shard.shard(), source, target));
      }
    }
    executeMoves(moves);
    requireNoReplica(source);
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
    StoreStatus status = admin.waitUntil(StoreStatus::isHealthy, AVAILABILITY_TIMEOUT);
    executeMoves(
        planAddition(status.shards().stream().map(ShardView::getVoterAddresses).toList(), target));
  }

  /** {@code placement} has the addresses of each shard's voters, the preferred leader first. */
  static List<MoveReplica> planAddition(List<List<String>> placement, String target) {
    List<List<String>> voters = placement.stream().<List<String>>map(ArrayList::new).toList();
    List<MoveReplica> moves = new ArrayList<>();
    while (true) {
      Multiset<String> replicaCounts = HashMultiset.create(Iterables.concat(voters));
      Multiset<String> leaderCounts =
          HashMultiset.create(voters.stream().map(List::getFirst).toList());
      // Moving a preferred leader helps if its node leads at least two shards more than the target.
      ToIntFunction<MoveReplica> leaderGain =
          move ->
              voters.get(move.getShard()).getFirst().equals(move.getSourceAddress())
                  ? 2 * (leaderCounts.count(move.getSourceAddress()) - leaderCounts.count(target))
                      - 3
                  : 0;
      Optional<MoveReplica> best =
          IntStream.range(0, voters.size())
              .filter(shard -> !voters.get(shard).contains(target))
              .boxed()
              .flatMap(
                  shard ->
                      voters.get(shard).stream().map(source -> createMove(shard, source, target)))
              .filter(
                  move ->
                      replicaCounts.count(move.getSourceAddress())
                          > replicaCounts.count(target) + 1)
              .max(
                  Comparator.<MoveReplica>comparingInt(
                          move -> replicaCounts.count(move.getSourceAddress()))
                      .thenComparingInt(leaderGain));
      if (best.isEmpty()) {
        return moves;
      }
      moves.add(best.get());
      Collections.replaceAll(
          voters.get(best.get().getShard()), best.get().getSourceAddress(), target);
    }
  }

  /** Spreads the replicas of {@code source}, which may be dead, over the store's other nodes. */
  public void removeNode(String source) {
    StoreStatus status = waitForPlacement(source);
    executeMoves(
        planRemoval(
            status.shards().stream().map(ShardView::getVoterAddresses).toList(),
            source,
            status.nodes().keySet()));
    List<ShardView> shards =
        admin.waitUntil(StoreStatus::isAvailable, AVAILABILITY_TIMEOUT).shards();
    awaitMoves(
        planLeaderChanges(
            shards.stream().map(ShardView::getVoterAddresses).toList(), status.nodes().keySet()));
    requireNoReplica(source);
  }

  /** Chooses among the {@code liveAddresses} that already have a replica in {@code placement}. */
  static List<MoveReplica> planRemoval(
      List<List<String>> placement, String source, Set<String> liveAddresses) {
    Multiset<String> replicaCounts = TreeMultiset.create(Iterables.concat(placement));

    List<MoveReplica> moves = new ArrayList<>();
    for (int shard = 0; shard < placement.size(); shard++) {
      List<String> voters = placement.get(shard);
      if (!voters.contains(source)) {
        continue;
      }
      Optional<String> target =
          replicaCounts.elementSet().stream()
              .filter(address -> liveAddresses.contains(address) && !voters.contains(address))
              .min(Comparator.comparingInt(replicaCounts::count));
      if (target.isEmpty()) {
        throw new StoreException(
            "cannot remove %s: shard %d needs %d replicas, and every other running node of the store has one already"
                .formatted(source, shard, ShardLayout.REPLICA_COUNT));
      }
      moves.add(createMove(shard, source, target.get()));
      replicaCounts.add(target.get());
    }
    return moves;
  }

  /** Evens out the preferred leaders by moves without a source, which copy no data. */
  private static List<MoveReplica> planLeaderChanges(
      List<List<String>> placement, Set<String> liveAddresses) {
    Multiset<String> leaderCounts =
        HashMultiset.create(placement.stream().map(List::getFirst).toList());
    List<MoveReplica> moves = new ArrayList<>();
    for (int shard = 0; shard < placement.size(); shard++) {
      String leader = placement.get(shard).getFirst();
      String target =
          placement.get(shard).stream()
              .filter(liveAddresses::contains)
              .min(Comparator.comparingInt(leaderCounts::count))
              .orElse(leader);
      if (leaderCounts.count(leader) > leaderCounts.count(target) + 1) {
        moves.add(createMove(shard, "", target));
        leaderCounts.remove(leader);
        leaderCounts.add(target);
      }
    }
    return moves;
  }

  private static boolean isComplete(MoveReplica move, List<String> voters) {
    return move.getSourceAddress().isEmpty()
        ? voters.getFirst().equals(move.getTargetAddress())
        : !voters.contains(move.getSourceAddress());
  }

  private static MoveReplica createMove(int shard, String source, String target) {
    return MoveReplica.newBuilder()
        .setShard(shard)
        .setSourceAddress(source)
        .setTargetAddress(target)
        .build();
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
      listTargets(moves).forEach(target -> checkTarget(target, status));
      for (MoveReplica move : remaining.stream().limit(MAX_CONCURRENT_MOVES).toList()) {
        ShardView shard = status.shards().get(move.getShard());
        if (shard.isConfigurationStable() && isComplete(move, shard.getVoterAddresses())) {
          remaining.remove(move);
          progressListener.accept(
              "shard %d is now on %s".formatted(move.getShard(), shard.getVoterAddresses()));
        } else {
          admin.sendRequest(
              shard.findLeader().orElseThrow().getAddress(),
              StoreAdminRequest.newBuilder().setMoveReplica(move).build());
        }
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private void checkTarget(String target, StoreStatus status) {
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
  }
}
