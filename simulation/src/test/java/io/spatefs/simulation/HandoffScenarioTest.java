package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.HandoffRequest;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandoffScenarioTest {
  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 2));

  @Test
  void ownerServesAgainWhenItsSuccessorDiesWithTheOnlyCopyOfTheNewTable() {
    PartitionState state =
        scenario.cluster.getStore().getContents().getState(Partitioning.ROOT_PARTITION);
    SimulatedProcess successor = scenario.cluster.createProcess("successor", Principal.SERVER);
    // No coordinator has this version, as after a restart of all of them.
    var request =
        HandoffRequest.newBuilder()
            .setOwnerInstanceId(state.getOwner().getInstanceId())
            .setSuccessorAddress("successor:1")
            .setRoutingVersion(Long.MAX_VALUE)
            .addPartitions(Partitioning.ROOT_PARTITION)
            .addEpochs(state.getEpoch());
    List<Envelope> replies = new ArrayList<>();
    new RpcClient(successor, scenario.cluster.getNetwork().attachProcess(successor))
        .call(
            state.getOwner().getAddress(),
            Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setHandoffRequest(request)),
            Duration.ofSeconds(1),
            replies::add);
    scenario.waitUntil(() -> !replies.isEmpty());
    assertThat(replies.getFirst().getPeer().getHandoffReply().getReleasedCount()).isOne();
    successor.crash();

    Duration stall =
        scenario.measureDuration(
            () -> runSuccessfully(scenario.first, createFile(SpatePath.parse("/f"))));

    assertThat(stall).isLessThan(Duration.ofSeconds(5));
    ClusterChecker.checkCluster(scenario.cluster);
  }
}
