package io.spatefs.store.raft;

import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.ShardView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica answer for a voter whose disk is gone, so that the third can still recover (S3).
 *
 * <p>Once another disk runs at a voter's address, that voter joins no further quorum. Every earlier
 * quorum included one of the remaining voters. A replica that has reached their terms and logs, as
 * polled afterwards, therefore knows all that the lost voter could report.
 */
final class LostVoterTracker {
  private final StoreMember self;
  private @Nullable StoreMember lostVoter;
  private RecoveryGate.@Nullable Floor floor;

  LostVoterTracker(StoreMember self) {
    this.self = self;
  }

  /** {@code shard} must have been requested after the previous one had returned. */
  synchronized void observeShard(ShardView shard) {
    List<StoreMember> voters = ShardView.listVoters(shard.getNewestReplica());
    StoreMember lost = lostVoter;
    if (lost == null || !voters.contains(lost) || shard.replicas().containsKey(lost)) {
      lostVoter = voters.stream().filter(shard::hasOtherDisk).findFirst().orElse(null);
      floor = null;
    } else if (floor == null && shard.hasOtherDisk(lost)) {
      List<ReplicaStatus> remaining =
          voters.stream().filter(voter -> !voter.equals(lost)).map(shard::getReplica).toList();
      if (voters.contains(self)
          && remaining.stream()
              .noneMatch(replica -> replica.getRole() == ReplicaStatus.Role.RECOVERING)) {
        floor = RecoveryGate.Floor.fromStatuses(remaining);
      }
    }
  }

  /** Adds the lost voter to this replica's {@code status}, which has its term and log. */
  synchronized void updateStatus(ReplicaStatus.Builder status) {
    if (lostVoter != null) {
      status
          .setLostVoter(lostVoter)
          .setCoversLostVoter(
              floor != null
                  && status.getTerm() >= floor.term()
                  && new LogId(status.getLastLogIndex(), status.getLastLogTerm())
                          .compareTo(floor.logId())
                      >= 0);
    }
  }
}
