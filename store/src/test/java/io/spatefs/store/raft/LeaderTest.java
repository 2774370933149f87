package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.StoreMember;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class LeaderTest {
  private boolean transmitting = true;

  @Test
  void keepsLeadingWhileALargeRequestIsInTransit() throws IOException {
    var workers = new Workers(new VirtualTimeLoop(), _ -> Runnable::run, Assertions::fail);
    var disk = new SimulatedDisk(() -> {});
    var configuration = Configuration.parse(0, List.of("a:1:1", "b:1:1", "c:1:1"), List.of());
    var log = new RaftLog(disk, disk, workers, new LogId(0, 0), configuration);
    StoreMember self = configuration.voters().getFirst();
    var replica =
        new SimulatedReplica(new RaftSimulation(0, HashMultiset.create()), self, disk, List.of());
    var applier = new LogApplier(log, replica, replica, workers);
    Timing timing = RaftSimulation.TIMING;
    var leader =
        new Leader(
            new ReplicaContext(
                self, timing, log, applier, workers, (_, _) -> {}, _ -> transmitting));
    leader.start(() -> {});

    assertThat(IntStream.range(0, 3 * timing.getLeaseTicks())).allMatch(_ -> leader.handleTick());
    transmitting = false;
    assertThat(IntStream.range(0, timing.getLeaseTicks())).anyMatch(_ -> !leader.handleTick());
  }
}
