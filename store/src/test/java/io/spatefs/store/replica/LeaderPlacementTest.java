package io.spatefs.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.raft.NodeLatencies;
import io.spatefs.store.raft.RaftNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderPlacementTest {
  private static final List<StoreMember> VOTERS =
      IntStream.range(0, 3)
          .mapToObj(index -> StoreMember.newBuilder().setAddress("replica:" + index).build())
          .toList();

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final NodeLatencies latencies = new NodeLatencies(loop, VOTERS.get(1));
  private final LeaderPlacement placement = new LeaderPlacement(loop, VOTERS.get(1), latencies);

  /**
   * Lets voter 1 observe the latency of each voter for {@code seconds}. Returns its last decision.
   */
  private Optional<StoreMember> observeShard(
      int seconds, long term, int leader, int... latencyMillis) {
    Optional<StoreMember> successor = Optional.empty();
    for (int step = 0; step < 10 * seconds; step++) {
      loop.runUntil(() -> false, Duration.ofMillis(100).toNanos());
      for (int peer : new int[] {0, 2}) {
        latencies.recordHeartbeat(
            VOTERS.get(peer),
            RaftMessage.Heartbeat.newBuilder()
                .setRoundTripMicros(1000 * Math.max(latencyMillis[1], latencyMillis[peer]))
                .setSenderLatencyMicros(1000 * latencyMillis[peer])
                .build());
      }
      successor =
          placement.findFasterLeader(
              new RaftNode.Leadership(
                  term, VOTERS.get(leader).getAddress(), leader == 1, leader == 1),
              VOTERS);
    }
    return successor;
  }

  @Test
  void onlyALeaderThatIsMuchSlowerThanAFollowerHandsOver() {
    assertThat(observeShard(2, 1, 1, 50, 3, 3)).isEmpty();
    assertThat(observeShard(2, 1, 1, 40, 60, 40)).isEmpty();
    assertThat(observeShard(2, 1, 1, 1, 4, 1)).isEmpty();
    assertThat(observeShard(2, 1, 1, 4, 50, 3)).contains(VOTERS.get(2));
  }

  @Test
  void eachSlowTermOfThePreferredLeaderDoublesItsReturnDelay() {
    for (int round = 0; round < 3; round++) {
      observeShard(1, 2L * round, 0, 50, 3, 3);
      observeShard((60 << round) - 1, 2L * round + 1, 1, 3, 3, 3);
      assertThat(placement.mayReturnLeadership(VOTERS.getFirst())).isFalse();
      observeShard(2, 2L * round + 1, 1, 3, 3, 3);
      assertThat(placement.mayReturnLeadership(VOTERS.getFirst())).isTrue();
    }
  }

  @Test
  void leaderDoesNotHandOverToAVoterThatWasASlowLeaderInTheLastMinute() {
    observeShard(2, 1, 0, 50, 3, 3);
    observeShard(2, 2, 2, 3, 3, 50);
    assertThat(observeShard(55, 3, 1, 3, 50, 3)).isEmpty();
    assertThat(observeShard(4, 3, 1, 3, 50, 3)).contains(VOTERS.getFirst());
  }
}
