package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequest.OperationCase;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedStore;
import io.spatefs.store.InMemoryStore;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetryScenarioTest {
  private static final SpatePath FILE = SpatePath.parse("/f");

  private final Scenario scenario =
      new Scenario(
          ClusterOptions.createDefault(3, 8).withSetting(Setting.OUTCOME_RETENTION, "10s"));

  @AfterEach
  void checkCluster() {
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @ParameterizedTest
  @EnumSource(names = {"CREATE", "DELETE", "RENAME"})
  void returnsOriginalOutcomeAfterServerDiesWithReply(OperationCase type) {
    SpatePath target = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT).resolve("target");
    runSuccessfully(scenario.second, createFile(FILE));
    var outcome =
        scenario.startOperation(
            switch (type) {
              case CREATE -> createFile(target);
              case DELETE -> Requests.delete(FILE, false);
              default -> Requests.rename(FILE, target, false);
            });
    var lostReply = scenario.interceptNext(Envelope::hasClientReply);
    lostReply.sender().getProcess().crash();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    assertThat(outcome.get().getAttributes())
        .isEqualTo(lostReply.envelope().getClientReply().getAttributes());
    assertThat(scenario.second.runOperation(createFile(target)).getStatus())
        .isEqualTo(type == OperationCase.DELETE ? Status.OK : Status.ALREADY_EXISTS);
  }

  @Test
  void retriedDeleteKeepsFileThatWasCreatedMeanwhile() {
    runSuccessfully(scenario.second, createFile(FILE));
    var outcome = scenario.startOperation(Requests.delete(FILE, false));
    scenario.interceptNext(Envelope::hasClientReply);
    Attributes recreated = runSuccessfully(scenario.second, createFile(FILE));

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    assertThat(runSuccessfully(scenario.first, Requests.stat(FILE))).isEqualTo(recreated);
  }

  @Test
  void delayedFirstAttemptDoesNotRestoreDeletedFile() {
    var outcome = scenario.startOperation(createFile(FILE));
    var firstAttempt = scenario.interceptNext(Envelope::hasClientRequest);
    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    assertThat(deliverAttempt(firstAttempt)).isEqualTo(Status.OK);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void delayedFirstAttemptDoesNotRunAfterItsRetryFailed() {
    runSuccessfully(scenario.second, createFile(FILE));
    var outcome = scenario.startOperation(createFile(FILE));
    var firstAttempt = scenario.interceptNext(Envelope::hasClientRequest);
    assertThat(outcome.get().getStatus()).isEqualTo(Status.ALREADY_EXISTS);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    assertThat(deliverAttempt(firstAttempt)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void refusesRequestOlderThanRetryHistory() {
    var outcome = scenario.startOperation(createFile(FILE));
    var firstAttempt = scenario.interceptNext(Envelope::hasClientRequest);
    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    scenario.scheduler.runFor(25 * Scheduler.SECOND);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    assertThat(deliverAttempt(firstAttempt)).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void refusesAnExpiredRequestInAPartitionWithoutLaterMutations() {
    long startMicros =
        scenario.first.runOperation(Requests.stat(SpatePath.ROOT)).getTimestampMicros();
    scenario.scheduler.runFor(11 * Scheduler.SECOND);

    ClientReply reply =
        scenario.sendAttempt(
            "alice", createFile(FILE).setTimestampMicros(startMicros).setAttempt(2).build());

    assertThat(reply.getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(
            scenario
                .cluster
                .getStore()
                .getContents()
                .copyRows(Partitioning.ROOT_PARTITION, Table.OUTCOMES))
        .as("the refusal, for an owner with an earlier clock")
        .hasSize(1);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  private Status deliverAttempt(Scenario.Intercepted attempt) {
    attempt.deliverMessage();
    return scenario.interceptNext(Envelope::hasClientReply).envelope().getClientReply().getStatus();
  }

  @Test
  void keepsAnOutcomeFromAnotherUserWithTheSameRequestId() {
    SimulatedClient alice = addUser("alice");
    runSuccessfully(alice, Requests.create(FILE, 0600, false));
    ClientRequest.Builder open = Requests.openForWrite(FILE, false);
    ClientRequests.getWriterBuilder(open)
        .setToken(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]));
    alice.startOperation(open, _ -> {});
    var attempt = scenario.interceptNext(envelope -> envelope.getClientRequest().hasOpenForWrite());
    scenario.scheduler.runFor(3 * Scheduler.SECOND);

    assertThat(deliverAttempt(attempt)).isEqualTo(Status.OK);
    assertThat(scenario.sendAttempt("mallory", attempt.envelope().getClientRequest()).getStatus())
        .isEqualTo(Status.PERMISSION_DENIED);
  }

  @Test
  void expiresTheOutcomesOfAnIdlePartition() {
    runSuccessfully(scenario.first, createFile(FILE));
    InMemoryStore store = scenario.cluster.getStore().getContents();

    scenario.scheduler.runFor(9 * Scheduler.SECOND);
    assertThat(store.copyRows(Partitioning.ROOT_PARTITION, Table.OUTCOMES)).hasSize(1);
    scenario.scheduler.runFor(3 * Scheduler.SECOND);
    assertThat(store.copyRows(Partitioning.ROOT_PARTITION, Table.OUTCOMES)).isEmpty();

    long sequence = store.getState(Partitioning.ROOT_PARTITION).getSequence();
    scenario.scheduler.runFor(30 * Scheduler.SECOND);
    assertThat(store.getState(Partitioning.ROOT_PARTITION).getSequence()).isEqualTo(sequence);
  }

  private SimulatedClient addUser(String user) {
    return scenario.cluster.addClient(
        new Principal(user, List.of(), false, false), ClientMode.DIRECT);
  }

  @Test
  void honorsTheOutcomesThatTheFirstReleaseStoredWithoutAUser() {
    ClientRequest.Builder retry =
        createFile(FILE)
            .setAttempt(2)
            .setTimestampMicros(scenario.first.getProcess().getWallClockMicros());
    ByteString attributes = Attributes.newBuilder().setId(7).build().toByteString();
    ClientReply.Builder secret = ClientReply.newBuilder();
    secret.getContentBuilder().getContentBuilder().addExtentsBuilder().setBlobKey(attributes);
    storeUnattributedOutcome(
        retry.setSequence(1), ClientReply.newBuilder().setAttributes(attributes));
    storeUnattributedOutcome(retry.setSequence(2), secret);

    assertThat(scenario.sendAttempt("alice", retry.setSequence(1).build()).getAttributes())
        .isEqualTo(attributes);
    assertThat(scenario.sendAttempt("alice", retry.setSequence(2).build()).getStatus())
        .isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  /** Commits under a new epoch, which the owner notices and replaces. */
  private void storeUnattributedOutcome(
      ClientRequest.Builder request, ClientReply.Builder outcome) {
    SimulatedStore store = scenario.cluster.getStore();
    PartitionState state = store.getContents().getState(Partitioning.ROOT_PARTITION);
    ByteString key =
        RecordKeys.encodeOutcomeKey(request.getTimestampMicros(), 0, request.getSequence());
    Commit commit =
        Commit.newBuilder()
            .setEpoch(state.getEpoch() + 1)
            .setSequence(1)
            .setHeader(state.getHeader())
            .addMutations(
                Mutation.newBuilder()
                    .setTable(Table.OUTCOMES)
                    .setKey(key)
                    .setValue(outcome.build().toByteString()))
            .build();
    store.applyWrite(
        replica ->
            replica.applyClaim(Partitioning.ROOT_PARTITION, state.getEpoch(), state.getOwner()));
    store.applyWrite(replica -> replica.applyCommit(commit));
    runSuccessfully(
        scenario.second,
        Requests.setAttributes(SpatePath.ROOT, update -> update.setMtimeNow(true)));
  }
}
