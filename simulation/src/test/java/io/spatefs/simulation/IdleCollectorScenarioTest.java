package io.spatefs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectGarbageRequest;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.ListContentRecordsRequest;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.store.InMemoryStore;
import org.junit.jupiter.api.Test;

class IdleCollectorScenarioTest {
  @Test
  void passThatFindsNothingCommitsNothing() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));
    InMemoryStore store = scenario.cluster.getStore().getContents();
    ClientRequest.Builder request =
        Requests.stat(SpatePath.ROOT).setLocator(EntryLocator.newBuilder().setPartition(1));
    PartitionState expected = store.getState(1);

    Scenario.runSuccessfully(
        scenario.second,
        request.clone().setListContentRecords(ListContentRecordsRequest.getDefaultInstance()));
    Scenario.runSuccessfully(
        scenario.second,
        request.clone().setCollectGarbage(CollectGarbageRequest.getDefaultInstance()));

    assertThat(expected.getEpoch()).isPositive();
    assertThat(store.getState(1)).isEqualTo(expected);
  }
}
