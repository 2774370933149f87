package io.spatefs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectGarbageRequest;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.ListContentRecordsRequest;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.SurveyRequest;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.store.InMemoryStore;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void surveyOmitsOnlyPartitionsThatAScanHasFoundEmpty() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 2));
    assertThat(surveyContentRecords(scenario)).containsExactly(0, 1);
    Scenario.runSuccessfully(scenario.first, createScan(0));
    Scenario.runSuccessfully(scenario.first, createScan(1));
    assertThat(surveyContentRecords(scenario)).isEmpty();

    Scenario.runSuccessfully(scenario.first, createPin());
    assertThat(surveyContentRecords(scenario)).containsExactly(0);
    Scenario.runSuccessfully(scenario.first, createScan(0));
    assertThat(surveyContentRecords(scenario)).containsExactly(0);

    scenario.getOwner(SpatePath.ROOT).crash();
    assertThat(surveyContentRecords(scenario)).contains(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 400, 800, 1600, 3200})
  void pinThatIsStoredDuringAScanIsSurveyed(int delayMicros) {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 1));
    scenario.makeDirectory(SpatePath.parse("/connected"));
    var scan = scenario.startOperation(createScan(0));
    scenario.scheduler.runFor(TimeUnit.MICROSECONDS.toNanos(delayMicros));

    Scenario.runSuccessfully(scenario.first, createPin());

    assertThat(scan.get().getStatus()).isEqualTo(Status.OK);
    assertThat(surveyContentRecords(scenario)).containsExactly(0);
  }

  private static ClientRequest.Builder createPin() {
    ClientRequest.Builder request = Requests.stat(SpatePath.ROOT);
    request
        .getPinFilesBuilder()
        .setToken(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]))
        .addPinsBuilder()
        .setFileId(1);
    return request;
  }

  private static ClientRequest.Builder createScan(int partition) {
    return Requests.stat(SpatePath.ROOT)
        .setLocator(EntryLocator.newBuilder().setPartition(partition))
        .setListContentRecords(
            ListContentRecordsRequest.newBuilder().setMinAgeMicros(TimeUnit.HOURS.toMicros(1)));
  }

  private static int[] surveyContentRecords(Scenario scenario) {
    ClientReply reply =
        scenario.first.runOperation(
            Requests.stat(SpatePath.ROOT).setSurveyPartitions(SurveyRequest.getDefaultInstance()));
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    return BitSet.valueOf(reply.getContent().getSurvey().getWithContentRecords().toByteArray())
        .stream()
        .toArray();
  }
}
