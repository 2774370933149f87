package io.spatefs.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.CoordinatorHeartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AssignerElectionTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");

  /** A second assigner would start the first instances again. */
  @Test
  void coordinatorsThatStartTogetherElectOneAssignerOnce() {
    for (int seed = 0; seed < 300; seed++) {
      assertThat(runElection(new SplittableRandom(seed))).as("seed %d", seed).hasSize(1);
    }
  }

  /** Returns the indexes of all coordinators that were ever the assigner. */
  private static Set<Integer> runElection(SplittableRandom random) {
    VirtualTimeLoop loop = new VirtualTimeLoop();
    List<AssignerElection> elections = new ArrayList<>();
    for (int index = 0; index < ADDRESSES.size(); index++) {
      Duration silentDuration = Duration.ofMillis(random.nextInt(200));
      elections.add(new AssignerElection(loop, ADDRESSES, index, silentDuration));
    }
    Set<Integer> assigners = new HashSet<>();
    for (AssignerElection election : elections) {
      Duration tickInterval = Duration.ofMillis(random.nextInt(20, 60));
      loop.scheduleRepeating(
          tickInterval,
          () -> {
            election.updateVotes(tickInterval, 0, true);
            if (election.isAssigner()) {
              assigners.add(elections.indexOf(election));
            }
          });
      for (AssignerElection peer : elections) {
        Duration delay = Duration.ofMillis(random.nextInt(200));
        loop.scheduleRepeating(
            Duration.ofMillis(50),
            () -> {
              CoordinatorHeartbeat heartbeat = peer.createHeartbeat().build();
              loop.schedule(delay, () -> election.recordHeartbeat(heartbeat));
            });
      }
    }
    loop.runUntil(() -> false, Duration.ofSeconds(3).toNanos());
    return assigners;
  }
}
