package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreFenceScenarioTest {
  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 8));

  @Test
  void namenodeThatOutlivesARestoreAcceptsOnlyNewClients() {
    SpatePath directory = scenario.makeDirectory(SpatePath.parse("/d"));
    SpatePath file = directory.resolve("f");
    runSuccessfully(scenario.first, Scenario.createFile(file));
    List<SimulatedProcess> survivors = List.copyOf(scenario.cluster.getNamenodes());

    scenario.cluster.setProcessListener(
        process -> process.freeze(3 * Scheduler.SECOND, SimulatedProcess.StoppedClocks.NONE));
    scenario.cluster.getCoordinators().forEach(SimulatedProcess::crash);
    scenario.scheduler.runFor(2 * Scheduler.SECOND);
    for (int partition = 0; partition < scenario.cluster.getPartitionCount(); partition++) {
      assignRestoreId(partition);
    }
    scenario.scheduler.runFor(10 * Scheduler.SECOND);
    assertThat(survivors).allMatch(SimulatedProcess::isAlive);

    var client = scenario.cluster.addClient(Principal.SERVER, ClientMode.DIRECT);
    runSuccessfully(client, Requests.stat(file));
    runSuccessfully(client, Requests.delete(file, false));
    assertThat(scenario.first.runOperation(Requests.stat(directory)).getStatus())
        .isEqualTo(Status.CLUSTER_RESTORED);
  }

  private void assignRestoreId(int partition) {
    var store = scenario.cluster.getStore();
    PartitionState state = store.getContents().getState(partition);
    LeaseId claimant = LeaseId.newBuilder().setInstanceId(1).setGeneration(1).build();
    store.applyWrite(replica -> replica.applyClaim(partition, state.getEpoch(), claimant));
    PartitionHeader header = Messages.parse(PartitionHeader.parser(), state.getHeader());
    Commit commit =
        Commit.newBuilder()
            .setPartition(partition)
            .setEpoch(state.getEpoch() + 1)
            .setSequence(1)
            .setHeader(header.toBuilder().setRestoreId(7).build().toByteString())
            .build();
    store.applyWrite(replica -> replica.applyCommit(commit));
  }
}
