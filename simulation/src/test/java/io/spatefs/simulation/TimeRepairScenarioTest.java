package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spatefs.client.Requests;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T2: what must hold across a repair that moves fleet time back. */
class TimeRepairScenarioTest {
  private static final SpatePath FILE = SpatePath.parse("/f");
  private static final long YEAR_MICROS = TimeUnit.DAYS.toMicros(365);

  private final Scenario scenario =
      new Scenario(
          ClusterOptions.createDefault(3, 8).withSetting(Setting.OUTCOME_RETENTION, "10s"));

  @ParameterizedTest
  @ValueSource(longs = {2_000_000, 365 * 86_400_000_000L})
  void filesStayInOrderAndNewOnesHaveTheTrueTime(long leadMicros) {
    List<SpatePath> directories = scenario.makeDirectories(SpatePath.ROOT, "d", 8);
    List<SpatePath> files = new ArrayList<>();
    createFiles(directories, files);
    Attributes unaffected = runSuccessfully(scenario.first, Requests.stat(files.getFirst()));
    advanceFleetTime(leadMicros);
    createFiles(directories, files);

    repairTime();
    runSuccessfully(scenario.first, Requests.stat(SpatePath.ROOT));
    runSuccessfully(scenario.second, Requests.stat(SpatePath.ROOT));
    createFiles(directories, files);

    List<Attributes> entries =
        files.stream().map(file -> runSuccessfully(scenario.second, Requests.stat(file))).toList();
    assertThat(entries.getFirst()).isEqualTo(unaffected);
    assertThat(entries.stream().map(Attributes::getMtimeMicros).toList())
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(entries.getLast().getCtimeMicros())
        .isCloseTo(SimulatedProcess.getTrueMicros(scenario.scheduler), within(1_000_000L));
  }

  @Test
  void directoriesKeepTheirChildrenAndNewOnesNeedNoStoreRead() {
    advanceFleetTime(YEAR_MICROS);
    SpatePath directory = scenario.makeDirectory(SpatePath.parse("/d"));
    runSuccessfully(scenario.first, createFile(directory.resolve("f")));

    repairTime();

    assertThat(scenario.getStatStatus(directory.resolve("f"))).isEqualTo(Status.OK);
    runSuccessfully(scenario.second, Requests.delete(directory, true));
    scenario.makeDirectory(directory);
    int partition = Partitioning.hashDirectory(directory, scenario.cluster.getPartitionCount());
    assertThat(partition).isNotEqualTo(Partitioning.ROOT_PARTITION);
    scenario
        .cluster
        .getStore()
        .startOutage(index -> index == partition, _ -> true, Scheduler.SECOND);
    assertThat(
            scenario.measureDuration(
                () ->
                    assertThat(scenario.getStatStatus(directory.resolve("f")))
                        .isEqualTo(Status.NOT_FOUND)))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void namenodeThatSurvivesARepairExitsAndDoesNotUndoIt() {
    assertRepairHolds(0, () -> {});
  }

  @Test
  void namenodeThatIsPausedDuringARepairDoesNotUndoIt() {
    assertRepairHolds(5 * Scheduler.SECOND, () -> {});
  }

  @Test
  void namenodeThatIsPausedBeforeItsFirstStoreReadDoesNotUndoARepair() {
    assertRepairHolds(
        5 * Scheduler.SECOND,
        () -> {
          List<SimulatedProcess> earlier = List.copyOf(scenario.cluster.getNamenodes());
          earlier.getFirst().crash();
          scenario.waitUntil(() -> !earlier.containsAll(scenario.cluster.getNamenodes()));
          scenario.scheduler.runFor(200 * Scheduler.MILLISECOND);
        });
  }

  private void assertRepairHolds(long pauseNanos, Runnable beforeRepair) {
    advanceFleetTime(YEAR_MICROS);
    runSuccessfully(scenario.first, createFile(FILE));
    beforeRepair.run();
    List<SimulatedProcess> stopped = new ArrayList<>(scenario.cluster.getNamenodes());
    SimulatedProcess survivor = stopped.removeLast();

    survivor.freeze(pauseNanos, SimulatedProcess.StoppedClocks.NONE);
    // Its connection to the store takes longer than those to the coordinators.
    scenario.cluster.getStore().startOutage(_ -> true, survivor::equals, 2 * pauseNanos);
    // The operator starts the servers after the command has ended.
    scenario.cluster.setProcessListener(
        process -> process.freeze(Scheduler.SECOND, SimulatedProcess.StoppedClocks.NONE));
    new WallClockFaults(scenario.cluster).repairTime(stopped);
    scenario.scheduler.runFor(15 * Scheduler.SECOND);

    runSuccessfully(scenario.first, Requests.stat(SpatePath.ROOT));
    assertThat(
            runSuccessfully(scenario.first, createFile(SpatePath.parse("/later"))).getCtimeMicros())
        .isCloseTo(SimulatedProcess.getTrueMicros(scenario.scheduler), within(1_000_000L));
    assertThat(survivor.isAlive()).isFalse();
  }

  @Test
  void retryAcrossARepairGetsItsOriginalOutcome() {
    advanceFleetTime(YEAR_MICROS);
    var outcome = scenario.startOperation(createFile(FILE));
    var lostReply = scenario.interceptNext(Envelope::hasClientReply);

    repairTime();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    assertThat(outcome.get().getAttributes())
        .isEqualTo(lostReply.envelope().getClientReply().getAttributes());
  }

  @Test
  void firstAttemptFromBeforeARepairDoesNotRepeatItsRetry() {
    advanceFleetTime(YEAR_MICROS);
    ClientRequest firstAttempt = createAndDeleteFile(0);

    repairTime();

    assertThat(sendAttempt(firstAttempt).getStatus()).isEqualTo(Status.OK);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void expiredRequestDoesNotRunAgainWhenItsTimeComes() {
    advanceFleetTime(45_000_000);
    ClientRequest expired = createAndDeleteFile(25 * Scheduler.SECOND);

    repairTime();
    scenario.waitUntil(
        () -> SimulatedProcess.getTrueMicros(scenario.scheduler) > expired.getTimestampMicros());

    assertThat(sendAttempt(expired).getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void callerChosenIdWithTheTrueTimeRunsOnceAfterARepair() {
    advanceFleetTime(YEAR_MICROS);
    runSuccessfully(scenario.first, createFile(SpatePath.parse("/other")));
    repairTime();
    ClientRequest request =
        createFile(FILE)
            .setSessionId(1)
            .setAttempt(2)
            .setTimestampMicros(SimulatedProcess.getTrueMicros(scenario.scheduler))
            .build();

    assertThat(sendAttempt(request).getStatus()).isEqualTo(Status.OK);
    assertThat(sendAttempt(request).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void expiredCallerChosenIdDoesNotRunAgainWhenItsTimeComes() {
    long leadMicros = 45_000_000;
    advanceFleetTime(leadMicros);
    long micros = SimulatedProcess.getTrueMicros(scenario.scheduler) + leadMicros;
    ClientRequest.Builder request =
        createFile(FILE).setSessionId(1).setAttempt(2).setTimestampMicros(micros);
    assertThat(sendAttempt(request.build()).getStatus()).isEqualTo(Status.OK);
    scenario.scheduler.runFor(25 * Scheduler.SECOND);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    repairTime();
    scenario.waitUntil(() -> SimulatedProcess.getTrueMicros(scenario.scheduler) > micros);

    assertThat(sendAttempt(request.build()).getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(sendAttempt(request.setTimestampMicros(micros + 1).build()).getStatus())
        .isEqualTo(Status.OK);
  }

  /** Returns the create's first attempt, which a retry has overtaken. */
  private ClientRequest createAndDeleteFile(long delayNanos) {
    var outcome = scenario.startOperation(createFile(FILE));
    var firstAttempt = scenario.interceptNext(Envelope::hasClientRequest);
    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    scenario.scheduler.runFor(delayNanos);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));
    return firstAttempt.envelope().getClientRequest();
  }

  private void createFiles(List<SpatePath> directories, List<SpatePath> files) {
    for (int index = 0; index < 3 * directories.size(); index++) {
      files.add(directories.get(index % directories.size()).resolve("f" + files.size()));
      runSuccessfully(
          index % 2 == 0 ? scenario.first : scenario.second, createFile(files.getLast()));
      scenario.scheduler.runFor(200 * Scheduler.MILLISECOND);
    }
  }

  private void advanceFleetTime(long micros) {
    // Routing tables get versions from the future too.
    scenario.cluster.getCoordinators().forEach(process -> process.stepWallClock(micros));
    scenario.scheduler.runFor(Scheduler.SECOND);
    scenario.getOwner(SpatePath.ROOT).crash();
    scenario.scheduler.runFor(3 * Scheduler.SECOND);
    runSuccessfully(scenario.first, Requests.stat(SpatePath.ROOT));
    runSuccessfully(scenario.second, Requests.stat(SpatePath.ROOT));
  }

  /** The new instances have other addresses, so running clients must replace their tables. */
  private void repairTime() {
    scenario.cluster.getPlatform().setHostCount(2);
    new WallClockFaults(scenario.cluster).repairTime();
    scenario.scheduler.runFor(5 * Scheduler.SECOND);
  }

  private ClientReply sendAttempt(ClientRequest request) {
    SimulatedProcess process = scenario.cluster.createProcess("sender", Principal.SERVER);
    List<Envelope> replies = new ArrayList<>();
    new RpcClient(process, scenario.cluster.getNetwork().attachProcess(process))
        .call(
            scenario.cluster.getPlatform().getInstances().getFirst().address(),
            Envelope.newBuilder().setClientRequest(request),
            Duration.ofMinutes(1),
            replies::add);
    scenario.waitUntil(() -> !replies.isEmpty());
    return replies.getFirst().getClientReply();
  }
}
