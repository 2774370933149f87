package io.spatefs.store;

import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreAdminRequest.MoveReplica;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.protocol.wire.StoreNodeStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the nodes on which the replicas of lost nodes are rebuilt. Every leader derives the plan
 * from its own poll, and executes the moves of its shards, so no process has state to lose. Plans
 * that differ only load a node unevenly: each move is an ordinary change of voters.
 */
public final class RebuildPlanner {
  /** Beside the shard, a target must have room for a new log segment and the memtables. */
  private static final long RESERVED_BYTES = 128 << 20;

  private final StoreStatus status;
  private final Placement placement;

  /** The bytes that the moves planned so far will add to each node. */
  private final Map<String, Long> plannedBytes = new HashMap<>();

  /** The nodes that send or receive a copy. Each takes part in one at a time. */
  private final Set<String> busyAddresses = new HashSet<>();

  private final Map<Integer, MoveReplica> runningMoves = new HashMap<>();
  private final List<String> descriptions = new ArrayList<>();

  public RebuildPlanner(StoreStatus status) {
    this.status = status;
    placement = Placement.fromStatus(status);
    status.shards().stream()
        .sorted(Comparator.comparing(shard -> findJoiningAddress(shard).isEmpty()))
        .forEach(shard -> findLostVoter(shard).ifPresent(source -> planMove(shard, source)));
  }

  /** Returns the move that the leader of {@code shard} should advance now. */
  public Optional<MoveReplica> findMove(int shard) {
    return Optional.ofNullable(runningMoves.get(shard));
  }

  /** Returns one line for each replica that is due to be rebuilt. */
  List<String> describeRebuilds() {
    return descriptions;
  }

  /** Both other voters must be current and agree, so a cut between two nodes moves nothing. */
  private Optional<String> findLostVoter(ShardView shard) {
    List<StoreMember> current = shard.listCurrentVoters();
    if (!shard.isConfigurationStable() || current.size() != ShardLayout.REPLICA_COUNT - 1) {
      return Optional.empty();
    }
    return shard.getVoterAddresses().stream()
        .filter(address -> !status.nodes().containsKey(address))
        .filter(
            address ->
                current.stream()
                    .allMatch(
                        voter ->
                            getNode(voter.getAddress()).getLostAddressesList().contains(address)))
        .findFirst();
  }

  private void planMove(ShardView shard, String source) {
    StoreMember leader = shard.findLeader().orElseThrow();
    ReplicaStatus replica = shard.getReplica(leader);
    // A snapshot retains the table files that a compaction has replaced.
    long requiredBytes = 2 * replica.getTableBytes() + replica.getLogBytes();
    List<String> targets =
        status.listTargetAddresses().stream().filter(this::hasWorkingDisk).toList();
    Optional<MoveReplica> move =
        placement
            .selectMove(
                shard.shard(),
                source,
                findJoiningAddress(shard).filter(targets::contains).stream().toList())
            .or(
                () ->
                    placement.selectMove(
                        shard.shard(),
                        source,
                        targets.stream()
                            .filter(target -> hasRoom(target, shard.shard(), requiredBytes))
                            .toList()));
    if (move.isEmpty()) {
      descriptions.add(
          "shard %d has lost %s, and no other node with room%s can take its replica"
              .formatted(
                  shard.shard(), source, status.getZones().isEmpty() ? "" : " in a third zone"));
      return;
    }
    String target = move.get().getTargetAddress();
    descriptions.add(
        "shard %d has lost %s, and is being rebuilt on %s"
            .formatted(shard.shard(), source, target));
    placement.applyMove(move.get());
    plannedBytes.merge(target, requiredBytes, Long::sum);
    List<String> participants = List.of(leader.getAddress(), target);
    if (Collections.disjoint(busyAddresses, participants)) {
      busyAddresses.addAll(participants);
      runningMoves.put(shard.shard(), move.get());
    }
  }

  /** Returns the node to which a copy has begun, perhaps under an earlier leader. */
  private static Optional<String> findJoiningAddress(ShardView shard) {
    return shard.getMembers().stream()
        .map(StoreMember::getAddress)
        .filter(address -> !shard.getVoterAddresses().contains(address))
        .filter(shard.nodes()::containsKey)
        .min(Comparator.naturalOrder());
  }

  private boolean hasWorkingDisk(String address) {
    return getNode(address).getReplicasList().stream()
        .noneMatch(
            replica -> replica.getRole() == ReplicaStatus.Role.FAILED || replica.getDiskStalled());
  }

  /**
   * The node's other replicas need as much again as their tables, for compactions. What it has of
   * {@code shard}, such as an interrupted copy, is part of {@code requiredBytes}.
   */
  private boolean hasRoom(String address, int shard, long requiredBytes) {
    StoreNodeStatus node = getNode(address);
    long availableBytes = node.getFreeDiskBytes() - plannedBytes.getOrDefault(address, 0L);
    for (ReplicaStatus replica : node.getReplicasList()) {
      availableBytes +=
          replica.getShard() == shard
              ? replica.getDownloadBytes() + replica.getTableBytes() + replica.getLogBytes()
              : -replica.getTableBytes();
    }
    return availableBytes >= requiredBytes + RESERVED_BYTES;
  }

  private StoreNodeStatus getNode(String address) {
    return Objects.requireNonNull(status.nodes().get(address));
  }
}
