package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectGarbageRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.ListContentRecordsRequest;
import io.spatefs.protocol.wire.NoArguments;
import io.spatefs.protocol.wire.PartitionSurvey;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.store.InMemoryStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The requests with which a collector finds and removes garbage. */
class CollectorScenarioTest {
  private static final int INSTANCE_COUNT = 3;
  private static final int PARTITION_COUNT = 16;

  private final Scenario scenario =
      new Scenario(
          ClusterOptions.createDefault(INSTANCE_COUNT, PARTITION_COUNT)
              .withSetting(Setting.OUTCOME_RETENTION, "10s"));
  private final SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
  private final int partition = scenario.getPartition(directory);

  @Test
  void surveyFindsGarbageWithOneRequestPerInstance() {
    createGarbage(1);

    List<PartitionSurvey> surveys = surveyPartitions();

    assertThat(surveys).hasSize(INSTANCE_COUNT);
    assertThat(listPartitions(surveys, PartitionSurvey::getWithGarbage)).containsExactly(partition);
  }

  @Test
  void surveyReportsContentRecordsAfterATakeoverUntilAScanFindsNone() {
    runSuccessfully(scenario.first, Scenario.createFile(directory.resolve("file")));
    assertThat(listPartitions(surveyPartitions(), PartitionSurvey::getWithContentRecords))
        .isEmpty();

    scenario.getOwner(directory).crash();
    assertThat(listPartitions(surveyPartitions(), PartitionSurvey::getWithContentRecords))
        .containsExactly(partition);

    listContentRecords();
    assertThat(listPartitions(surveyPartitions(), PartitionSurvey::getWithContentRecords))
        .isEmpty();
  }

  @Test
  void removesRecordsAroundAKeptOneExactlyOnce() {
    createGarbage(4);
    CollectGarbageRequest.Builder removal =
        CollectGarbageRequest.newBuilder()
            .setExpectedRemovalCount(0)
            .addAllCollectedIndexes(List.of(0L, 2L, 3L))
            .setCollectedEndIndex(1);

    assertThat(collectGarbage(removal).getGarbageRemovalCount()).isEqualTo(3);
    assertThat(collectGarbage(removal).getResult()).isEqualTo(ContentReply.Result.CONFLICT);
    assertThat(listGarbage().getGarbageIndexesList()).containsExactly(1L);

    collectGarbage(
        removal.clear().setExpectedRemovalCount(3).addCollectedIndexes(1).setCollectedEndIndex(2));
    assertThat(listGarbage().getGarbageList()).isEmpty();
    assertThat(listPartitions(surveyPartitions(), PartitionSurvey::getWithGarbage)).isEmpty();
  }

  @Test
  void idleClusterCommitsNothingOnceItsOutcomesAndDeparturesHaveExpired() {
    createGarbage(1);
    InMemoryStore store = scenario.cluster.getStore().getContents();
    scenario.scheduler.runFor(320 * Scheduler.SECOND);
    assertThat(store.copyRows(partition, Table.OUTCOMES)).isEmpty();
    AtomicInteger commitCount = new AtomicInteger();
    scenario.cluster.getStore().setWriteListener(_ -> commitCount.incrementAndGet());

    surveyPartitions();
    listContentRecords();
    assertThat(listGarbage().getGarbageList()).hasSize(1);
    scenario.scheduler.runFor(30 * Scheduler.SECOND);

    assertThat(commitCount).hasValue(0);
  }

  private void createGarbage(int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      ClientRequest.Builder request = Scenario.createFile(directory.resolve("f" + index));
      request
          .getCreateBuilder()
          .setSize(1)
          .getAdoptedBuilder()
          .addExtentsBuilder()
          .setLength(1)
          .getSourceBuilder()
          .setPath(ByteString.copyFromUtf8("/source"))
          .setSize(1)
          .setOwned(true);
      runSuccessfully(scenario.first, request);
    }
    runSuccessfully(scenario.first, Requests.delete(directory, true));
    scenario.scheduler.runFor(Scheduler.SECOND);
  }

  private List<PartitionSurvey> surveyPartitions() {
    List<PartitionSurvey> surveys = new ArrayList<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      if (!listPartitions(surveys, PartitionSurvey::getServed).contains(index)) {
        surveys.add(
            runRequest(
                    index, request -> request.setSurveyPartitions(NoArguments.getDefaultInstance()))
                .getSurvey());
      }
    }
    return surveys;
  }

  private static List<Integer> listPartitions(
      List<PartitionSurvey> surveys, Function<PartitionSurvey, ByteString> field) {
    return surveys.stream()
        .flatMap(survey -> BitSet.valueOf(field.apply(survey).toByteArray()).stream().boxed())
        .distinct()
        .toList();
  }

  private void listContentRecords() {
    runRequest(
        partition,
        request -> request.setListContentRecords(ListContentRecordsRequest.getDefaultInstance()));
  }

  private ContentReply listGarbage() {
    return collectGarbage(
        CollectGarbageRequest.newBuilder().setLimit(10).setMaxTimestampMicros(Long.MAX_VALUE));
  }

  private ContentReply collectGarbage(CollectGarbageRequest.Builder arguments) {
    return runRequest(partition, request -> request.setCollectGarbage(arguments));
  }

  private ContentReply runRequest(int target, Consumer<ClientRequest.Builder> operationSetter) {
    ClientRequest.Builder request =
        Requests.stat(SpatePath.ROOT).setLocator(EntryLocator.newBuilder().setPartition(target));
    operationSetter.accept(request);
    ClientReply reply = scenario.second.runOperation(request);
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    return reply.getContent();
  }
}
