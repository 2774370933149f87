package io.spatefs.store.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.ShardView;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rule S3: keeps a replica whose disk may be an old copy from breaking promises that it has lost.
 *
 * <p>Every quorum that included the replica also included one of any majority of other voters. So
 * their highest term bounds every term in which its vote counted, and their newest log has every
 * entry that it helped to commit. The replica takes no part in Raft until it has those two floors,
 * and then acts as if it had that log and had voted in that term.
 */
public final class RecoveryGate {
  private static final LogId EMPTY_LOG = new LogId(0, 0);

  private record Floor(long term, LogId logId, long appliedIndex) {}

  private final StoreMember self;
  private volatile @Nullable Floor floor;
  private volatile boolean recovered;
  private volatile String waitReason = "waiting to hear from the other replicas";

  public RecoveryGate(StoreMember self) {
    this.self = self;
  }

  /** Learns from statuses that were requested after this replica started. */
  public synchronized void observeShard(ShardView shard) {
    ReplicaStatus newest = shard.getNewestReplica();
    if (recovered || newest.getVotersCount() == 0) {
      return;
    }
    Set<StoreMember> voters = new LinkedHashSet<>(ShardView.listVoters(newest));
    voters.remove(self);
    Map<StoreMember, ReplicaStatus> heard = new HashMap<>(shard.replicas());
    heard.keySet().retainAll(voters);
    if (hasMajority(newest.getVotersList(), heard.keySet())
        && hasMajority(newest.getOldVotersList(), heard.keySet())) {
      lowerFloor(
          new Floor(
              heard.values().stream().mapToLong(ReplicaStatus::getTerm).max().orElseThrow(),
              Collections.max(
                  heard.values().stream()
                      .map(status -> new LogId(status.getLastLogIndex(), status.getLastLogTerm()))
                      .toList()),
              heard.values().stream()
                  .mapToLong(ReplicaStatus::getAppliedIndex)
                  .max()
                  .orElseThrow()));
    } else if (floor == null) {
      voters.removeAll(heard.keySet());
      waitReason =
          "waiting to hear from the replicas on %s; if they are lost and this disk is not an old copy, run: spate store vouch %s"
              .formatted(voters.stream().map(StoreMember::getAddress).toList(), self.getAddress());
    }
  }

  private static boolean hasMajority(List<StoreMember> voters, Set<StoreMember> heard) {
    return voters.isEmpty() || voters.stream().filter(heard::contains).count() > voters.size() / 2;
  }

  /** Accepts the operator's assertion that the disk has lost nothing. */
  public synchronized void vouchForDisk() {
    if (!recovered) {
      lowerFloor(new Floor(0, EMPTY_LOG, 0));
    }
  }

  /** Every observation gives a valid floor. A later one is lower if unsynced entries were lost. */
  private void lowerFloor(Floor observed) {
    Floor current = floor;
    if (current == null || observed.logId.compareTo(current.logId) < 0) {
      floor = observed;
      waitReason = "catching up to log index " + observed.logId.getIndex();
    }
  }

  /** Ends the recovery once the replica's own log and state have reached the floor. */
  synchronized void observeProgress(LogId lastLogId, long appliedIndex) {
    Floor current = floor;
    if (current != null
        && lastLogId.compareTo(current.logId) >= 0
        && appliedIndex >= current.appliedIndex) {
      floor = new Floor(current.term, EMPTY_LOG, 0);
      recovered = true;
    }
  }

  boolean hasFloor() {
    return floor != null;
  }

  boolean isRecovered() {
    return recovered;
  }

  String getWaitReason() {
    return waitReason;
  }

  /** Applies to requests in both directions, because a candidate votes for itself. */
  boolean allowsRequest(Message request) {
    Floor current = floor;
    return current != null
        && switch (request) {
          case AppendEntriesRequest append -> append.getTerm() >= current.term;
          case InstallSnapshotRequest install -> install.getTerm() >= current.term;
          // A pre-vote promises nothing, and its response teaches the candidate the current term.
          case RequestVoteRequest vote ->
              (vote.getPreVote() || vote.getTerm() > current.term)
                  && new LogId(vote.getLastLogIndex(), vote.getLastLogTerm())
                          .compareTo(current.logId)
                      >= 0;
          default -> true;
        };
  }
}
