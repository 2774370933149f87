package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.ShardView;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final List<StoreMember> MEMBERS =
      IntStream.range(0, 4)
          .mapToObj(
              index ->
                  StoreMember.newBuilder()
                      .setAddress("replica-" + index + ":1")
                      .setDiskId(1)
                      .build())
          .toList();

  private final RecoveryGate gate = new RecoveryGate(MEMBERS.getFirst());

  private static ReplicaStatus createStatus(long term, long lastLogIndex) {
    return ReplicaStatus.newBuilder()
        .setTerm(term)
        .setLastLogTerm(5)
        .setLastLogIndex(lastLogIndex)
        .setAppliedIndex(lastLogIndex - 1)
        .addAllVoters(MEMBERS.subList(0, 3))
        .build();
  }

  private void observeBothOthers(long lastLogIndex) {
    gate.observeShard(
        new ShardView(
            0,
            Map.of(
                MEMBERS.get(1),
                createStatus(7, 10),
                MEMBERS.get(2),
                createStatus(5, lastLogIndex))));
  }

  private boolean allowsAppend(long term) {
    return gate.allowsRequest(AppendEntriesRequest.newBuilder().setTerm(term).buildPartial());
  }

  private boolean allowsVote(long term, long lastLogIndex) {
    return gate.allowsRequest(
        RequestVoteRequest.newBuilder()
            .setTerm(term)
            .setLastLogTerm(5)
            .setLastLogIndex(lastLogIndex)
            .buildPartial());
  }

  @Test
  void wipedNodeAndNonVoterDoNotCountAsHeard() {
    StoreMember wiped = MEMBERS.get(2).toBuilder().setDiskId(2).build();
    ReplicaStatus status = createStatus(5, 10);
    gate.observeShard(
        new ShardView(
            0,
            Map.of(
                MEMBERS.get(0),
                status,
                MEMBERS.get(1),
                status,
                wiped,
                status,
                MEMBERS.get(3),
                status)));
    assertThat(allowsAppend(99)).isFalse();
    assertThat(allowsVote(99, 99)).isFalse();
    assertThat(gate.getWaitReason()).contains("[replica-2:1]");
  }

  @Test
  void jointConfigurationNeedsAMajorityOfTheOldVotersToo() {
    ReplicaStatus joint =
        createStatus(5, 10).toBuilder()
            .addAllOldVoters(List.of(MEMBERS.get(0), MEMBERS.get(1), MEMBERS.get(3)))
            .build();
    gate.observeShard(new ShardView(0, Map.of(MEMBERS.get(1), joint, MEMBERS.get(2), joint)));
    assertThat(allowsAppend(99)).isFalse();
  }

  @Test
  void refusesADeposedLeaderASecondVoteAndAShorterLog() {
    observeBothOthers(20);
    assertThat(allowsAppend(6)).isFalse();
    assertThat(allowsAppend(7)).isTrue();
    assertThat(allowsVote(7, 20)).isFalse();
    assertThat(allowsVote(8, 19)).isFalse();
    assertThat(allowsVote(8, 20)).isTrue();
  }

  @Test
  void floorFallsWithLostUnsyncedEntriesAndNeverRises() {
    IntStream.of(20, 18, 30).forEach(this::observeBothOthers);
    gate.observeProgress(new LogId(18, 5), 16);
    assertThat(gate.isRecovered()).isFalse();
    gate.observeProgress(new LogId(18, 5), 17);
    assertThat(gate.isRecovered()).isTrue();
    assertThat(allowsVote(7, 30)).isFalse();
  }
}
