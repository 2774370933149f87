package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.client.Requests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.TransactionId;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore restarts the epochs, so its intents and decisions name epochs that are yet to come. */
class RestoredIntentScenarioTest {
  private static final long ORIGINAL_EPOCH = 1_000;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesRenameOfOriginalCluster(boolean committed) {
    SpatePath source = SpatePath.parse("/file");
    SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
    SpatePath destination = directory.resolve("file");
    runSuccessfully(scenario.first, createFile(source));
    var _ = scenario.startOperation(Requests.rename(source, destination, false));
    scenario.interceptNext(
        envelope ->
            committed
                ? envelope.getPeer().getRequest().hasResolve()
                : envelope.getPeer().getReply().getIntentId() != 0);
    scenario.first.getProcess().crash();
    scenario.cluster.getNamenodes().forEach(SimulatedProcess::crash);

    int recordCount = 0;
    for (int partition = 0; partition < scenario.cluster.getPartitionCount(); partition++) {
      recordCount += raiseRecordEpochs(partition);
    }

    assertThat(recordCount).isEqualTo(committed ? 2 : 1);
    assertThat(scenario.getStatStatus(committed ? destination : source)).isEqualTo(Status.OK);
    assertThat(scenario.getStatStatus(committed ? source : destination))
        .isEqualTo(Status.NOT_FOUND);
  }

  /** Returns the number of pending records in {@code partition}. */
  private int raiseRecordEpochs(int partition) {
    SimulatedStore store = scenario.cluster.getStore();
    long epoch = store.getContents().getState(partition).getEpoch();
    LeaseId claimant = LeaseId.newBuilder().setInstanceId(1).setGeneration(1).build();
    PartitionState state =
        store.applyWrite(replica -> replica.applyClaim(partition, epoch, claimant));
    Commit.Builder commit =
        Commit.newBuilder()
            .setPartition(partition)
            .setEpoch(state.getEpoch())
            .setSequence(1)
            .setHeader(state.getHeader());
    NamespaceRows rows =
        ClusterChecker.copyRows(store.getContents(), scenario.cluster.getPartitionCount());
    rows.scanRows(
        partition,
        new KeyRange(RecordKeys.PENDING_START, RecordKeys.PENDING_END),
        (key, value) -> {
          PendingRecord.Builder record = Messages.parse(PendingRecord.parser(), value).toBuilder();
          TransactionId.Builder id =
              record.hasIntent()
                  ? record.getIntentBuilder().getTransactionIdBuilder()
                  : record.getDecisionBuilder().getTransactionIdBuilder();
          id.setSourceEpoch(ORIGINAL_EPOCH);
          commit.addMutationsBuilder().setKey(key);
          commit
              .addMutationsBuilder()
              .setKey(RecordKeys.encodePendingKey(record.build()))
              .setValue(record.build().toByteString());
        });
    store.applyWrite(replica -> replica.applyCommit(commit.build()));
    return commit.getMutationsCount() / 2;
  }
}
