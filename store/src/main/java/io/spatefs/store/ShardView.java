package io.spatefs.store;

import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The replicas of one shard that answered a status poll.
 *
 * @param replicas excludes failed replicas
 */
public record ShardView(int shard, Map<StoreMember, ReplicaStatus> replicas) {
  private static final Comparator<ReplicaStatus> LOG_ORDER =
      Comparator.comparingLong(ReplicaStatus::getLastLogTerm)
          .thenComparingLong(ReplicaStatus::getLastLogIndex)
          .thenComparingInt(ReplicaStatus::getVotersCount);

  /** Returns an empty, recovering replica if {@code member} did not answer. */
  public ReplicaStatus getReplica(StoreMember member) {
    return replicas.getOrDefault(member, ReplicaStatus.getDefaultInstance());
  }

  /** Returns the replica with the newest log, which has the newest configuration. */
  public ReplicaStatus getNewestReplica() {
    return replicas.values().stream().max(LOG_ORDER).orElse(ReplicaStatus.getDefaultInstance());
  }

  /** Returns the voters and learners of the newest configuration. */
  public List<StoreMember> getMembers() {
    return listMembers(getNewestReplica());
  }

  static List<StoreMember> listMembers(ReplicaStatus replica) {
    return Stream.of(replica.getVotersList(), replica.getOldVotersList(), replica.getLearnersList())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Returns the addresses of the voters, the preferred leader first. */
  public List<String> getVoterAddresses() {
    return getNewestReplica().getVotersList().stream().map(StoreMember::getAddress).toList();
  }

  /** Returns the leader with the highest term. */
  public Optional<StoreMember> findLeader() {
    return replicas.keySet().stream()
        .filter(member -> getReplica(member).getRole() == ReplicaStatus.Role.LEADER)
        .max(Comparator.comparingLong(member -> getReplica(member).getTerm()));
  }

  /** Returns whether a leader has committed the newest configuration, and that is not joint. */
  public boolean isConfigurationStable() {
    ReplicaStatus newest = getNewestReplica();
    return newest.getOldVotersCount() == 0
        && findLeader()
            .map(this::getReplica)
            .filter(
                leader ->
                    leader.getTerm() == newest.getLastLogTerm()
                        && leader.getAppliedIndex() >= newest.getConfigurationIndex())
            .isPresent();
  }

  /** Returns whether the shard accepts writes and every voter has recovered. */
  public boolean isHealthy() {
    return isConfigurationStable()
        && getNewestReplica().getVotersList().stream()
            .allMatch(voter -> getReplica(voter).getRole() != ReplicaStatus.Role.RECOVERING);
  }
}
