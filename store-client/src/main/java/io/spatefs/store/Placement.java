package io.spatefs.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.spatefs.protocol.wire.StoreAdminRequest.MoveReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes have the replicas of each shard. Its methods plan moves, and apply them to this
 * object. No move leaves a shard in fewer zones than before.
 */
public final class Placement {
  private final List<List<String>> voters;
  private final Map<String, String> zones;
  private final Multiset<String> replicaCounts;
  private final Multiset<String> leaderCounts;

  /**
   * @param voters the addresses of each shard's voters, the preferred leader first
   * @param zones by address, for the nodes whose zone is known
   */
  public Placement(List<List<String>> voters, Map<String, String> zones) {
    this.voters = voters.stream().<List<String>>map(ArrayList::new).toList();
    this.zones = zones;
    replicaCounts = HashMultiset.create(Iterables.concat(voters));
    leaderCounts =
        HashMultiset.create(voters.stream().flatMap(shard -> shard.stream().limit(1)).toList());
  }

  public static Placement fromStatus(StoreStatus status) {
    return new Placement(
        status.shards().stream().map(ShardView::getVoterAddresses).toList(), status.getZones());
  }

  public List<String> getVoters(int shard) {
    return List.copyOf(voters.get(shard));
  }

  public static MoveReplica createMove(int shard, String source, String target) {
    return MoveReplica.newBuilder()
        .setShard(shard)
        .setSourceAddress(source)
        .setTargetAddress(target)
        .build();
  }

  /** Returns why {@code move} is not allowed. A move without a source only changes the leader. */
  public Optional<String> findConflict(MoveReplica move) {
    String target = move.getTargetAddress();
    List<String> addresses = voters.get(move.getShard());
    if (move.getSourceAddress().isEmpty()) {
      return addresses.contains(target)
          ? Optional.empty()
          : Optional.of(
              "store node %s has no replica of shard %d".formatted(target, move.getShard()));
    }
    if (addresses.contains(target)) {
      return Optional.of(
          "store node %s already has a replica of shard %d".formatted(target, move.getShard()));
    }
    if (!zones.containsKey(target) && addresses.stream().anyMatch(zones::containsKey)) {
      return Optional.of(describeMissingZone(target));
    }
    return computeZoneGain(move) < 0
        ? Optional.of(
            "store node %s is in zone %s, which already has a replica of shard %d"
                .formatted(target, zones.get(target), move.getShard()))
        : Optional.empty();
  }

  static String describeMissingZone(String address) {
    return "store node " + address + " has no zone; add it to the setting zones, and restart it";
  }

  private boolean isAllowed(MoveReplica move) {
    return !voters.get(move.getShard()).contains(move.getTargetAddress())
        && findConflict(move).isEmpty();
  }

  private int computeZoneGain(MoveReplica move) {
    return (sharesZone(move, move.getSourceAddress()) ? 1 : 0)
        - (sharesZone(move, move.getTargetAddress()) ? 1 : 0);
  }

  /**
   * Returns whether {@code address} is in the zone of a voter that {@code move} leaves in place.
   */
  private boolean sharesZone(MoveReplica move, String address) {
    String zone = zones.get(address);
    return zone != null
        && voters.get(move.getShard()).stream()
            .anyMatch(
                voter -> !voter.equals(move.getSourceAddress()) && zone.equals(zones.get(voter)));
  }

  public void applyMove(MoveReplica move) {
    List<String> addresses = voters.get(move.getShard());
    leaderCounts.remove(addresses.getFirst());
    if (move.getSourceAddress().isEmpty()) {
      addresses.remove(move.getTargetAddress());
      addresses.addFirst(move.getTargetAddress());
    } else {
      Collections.replaceAll(addresses, move.getSourceAddress(), move.getTargetAddress());
      replicaCounts.remove(move.getSourceAddress());
      replicaCounts.add(move.getTargetAddress());
    }
    leaderCounts.add(addresses.getFirst());
  }

  /** Returns the move of one replica off {@code source} to the emptiest of the allowed targets. */
  public Optional<MoveReplica> selectMove(int shard, String source, Collection<String> targets) {
    return targets.stream()
        .sorted()
        .map(target -> createMove(shard, source, target))
        .filter(this::isAllowed)
        .min(
            Comparator.<MoveReplica>comparingInt(move -> -computeZoneGain(move))
                .thenComparingInt(move -> replicaCounts.count(move.getTargetAddress())));
  }

  /** Separates the replicas that share a zone, and gives {@code targets} an even share. */
  public List<MoveReplica> planBalancing(Collection<String> targets) {
    List<MoveReplica> moves = new ArrayList<>();
    while (true) {
      Optional<MoveReplica> best =
          IntStream.range(0, voters.size())
              .boxed()
              .flatMap(
                  shard ->
                      voters.get(shard).stream()
                          .flatMap(source -> selectMove(shard, source, targets).stream()))
              .filter(move -> computeZoneGain(move) > 0 || computeSurplus(replicaCounts, move) > 1)
              .max(
                  Comparator.comparingInt(this::computeZoneGain)
                      .thenComparingInt(move -> computeSurplus(replicaCounts, move))
                      .thenComparingInt(this::computeLeaderGain));
      if (best.isEmpty()) {
        return moves;
      }
      moves.add(best.get());
      applyMove(best.get());
    }
  }

  private static int computeSurplus(Multiset<String> counts, MoveReplica move) {
    return counts.count(move.getSourceAddress()) - counts.count(move.getTargetAddress());
  }

  /** Moving a preferred leader helps if its node leads at least two shards more than the target. */
  private int computeLeaderGain(MoveReplica move) {
    return voters.get(move.getShard()).getFirst().equals(move.getSourceAddress())
        ? 2 * computeSurplus(leaderCounts, move) - 3
        : 0;
  }

  /** Moves every replica of {@code source} to one of {@code targets}, or throws. */
  List<MoveReplica> planRemoval(String source, Collection<String> targets) {
    List<MoveReplica> moves = new ArrayList<>();
    for (int shard : listShards(source)) {
      MoveReplica move =
          selectMove(shard, source, targets)
              .orElseThrow(
                  () ->
                      new StoreException(
                          "cannot remove %s: shard %d needs %d replicas, and every other running node of the store has one already%s"
                              .formatted(
                                  source,
                                  shard,
                                  ShardLayout.REPLICA_COUNT,
                                  zones.isEmpty() ? "" : ", or is in the zone of one")));
      moves.add(move);
      applyMove(move);
    }
    return moves;
  }

  /** Returns the shards that have a voter at {@code address}. */
  List<Integer> listShards(String address) {
    return IntStream.range(0, voters.size())
        .filter(shard -> voters.get(shard).contains(address))
        .boxed()
        .toList();
  }

  /** Evens out the preferred leaders by moves without a source, which copy no data. */
  List<MoveReplica> planLeaderChanges(Collection<String> targets) {
    List<MoveReplica> moves = new ArrayList<>();
    while (true) {
      Optional<List<MoveReplica>> chain =
          leaderCounts.elementSet().stream()
              .sorted()
              .flatMap(leader -> findLeaderChain(leader, targets).stream())
              .findFirst();
      if (chain.isEmpty()) {
        return moves;
      }
      chain.get().forEach(this::applyMove);
      moves.addAll(chain.get());
    }
  }

  /**
   * Returns the fewest changes by which {@code source} leads one shard less, and a node that leads
   * two fewer than it gains one. The two nodes need not have a shard in common.
   */
  private Optional<List<MoveReplica>> findLeaderChain(String source, Collection<String> targets) {
    Map<String, List<MoveReplica>> chains = new HashMap<>(Map.of(source, List.of()));
    Deque<String> queue = new ArrayDeque<>(List.of(source));
    while (!queue.isEmpty()) {
      String leader = queue.remove();
      List<MoveReplica> chain = Objects.requireNonNull(chains.get(leader));
      if (leaderCounts.count(leader) + 1 < leaderCounts.count(source)) {
        return Optional.of(chain);
      }
      for (int shard : listShards(leader)) {
        for (String voter : voters.get(shard)) {
          if (voters.get(shard).getFirst().equals(leader)
              && targets.contains(voter)
              && !chains.containsKey(voter)) {
            chains.put(
                voter,
                Stream.concat(chain.stream(), Stream.of(createMove(shard, "", voter))).toList());
            queue.add(voter);
          }
        }
      }
    }
    return Optional.empty();
  }
}
