package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.Resolution;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.TransactionId;
import io.spatefs.simulation.cluster.ClusterOptions;
import org.junit.jupiter.api.Test;

/**
 * An owner whose partition has a later epoch, and whose lease still seems valid, as after a pause
 * that no clock revealed. It gives no answer that lets another partition destroy data (L7).
 */
class ReplacedOwnerScenarioTest {
  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
  private final SpatePath path = SpatePath.parse("/empty");
  private final Attributes directory = runSuccessfully(scenario.first, Requests.mkdir(path, 0755));
  private final int partition = directory.getChildPartition();
  private final PartitionState replaced =
      scenario.cluster.getStore().getContents().getState(partition);
  private final PartitionRequest.Builder request =
      PartitionRequest.newBuilder()
          .setPartition(partition)
          .setTimeoutMillis(1_000)
          .setTransactionId(
              TransactionId.newBuilder()
                  .setSourcePartition(partition)
                  .setSourceEpoch(replaced.getEpoch() + 1));

  private Status askReplacedOwner() {
    scenario
        .cluster
        .getStore()
        .applyWrite(
            store ->
                store.applyClaim(partition, replaced.getEpoch(), LeaseId.getDefaultInstance()));
    return scenario
        .callServer(
            replaced.getOwner().getAddress(),
            Principal.SERVER,
            Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setRequest(request)))
        .getPeer()
        .getReply()
        .getStatus();
  }

  @Test
  void doesNotAbortARenameOfALaterEpoch() {
    request.setQueryOutcome(true);

    assertThat(askReplacedOwner()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void doesNotAcknowledgeADecisionWhoseIntentItLacks() {
    request.setResolve(Resolution.newBuilder().setCommittedIntentId(1));

    assertThat(askReplacedOwner()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void doesNotReportADirectoryAsEmpty() {
    request.setDirectory(EntryRows.fromAttributes(directory)).setInspectDirectory(true).setLimit(1);

    assertThat(askReplacedOwner()).isEqualTo(Status.UNAVAILABLE);
  }
}
