package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.ClockOffset;
import io.spatefs.protocol.wire.ClockOffset.Source;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** T1: one wrong clock moves no timestamp, and is reported. */
class OutlyingClockScenarioTest {
  private static final long TOLERANCE_MICROS = 50_000;

  private Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));
  private int fileCount;

  @ParameterizedTest
  @CsvSource({
    "COORDINATOR, 365", "COORDINATOR, -365",
    "INSTANCE, 365", "INSTANCE, -365",
    "CLIENT, 365", "CLIENT, -365"
  })
  void stepIsIgnoredAndReported(Source source, long days) {
    SimulatedProcess process =
        switch (source) {
          case COORDINATOR -> scenario.cluster.getCoordinators().getFirst();
          case INSTANCE -> scenario.getOwner(SpatePath.ROOT);
          default -> scenario.first.getProcess();
        };
    process.stepWallClock(TimeUnit.DAYS.toMicros(days));

    assertTrueTimestampsFor(3);
    assertOnlyOutlier(source, days);
    assertThat(listOutliers().getFirst().getAddress())
        .startsWith(process.toString().replaceFirst("#.*", ""));

    process.stepWallClock(-TimeUnit.DAYS.toMicros(days));
    assertTrueTimestampsFor(source == Source.CLIENT ? 62 : 2);
    assertThat(listOutliers()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {365, -365})
  void machineThatStartsWithAWrongClockIsIgnored(long days) {
    // The coordinator shares its clock with every instance.
    scenario.cluster.setProcessListener(
        process -> {
          if (process.toString().matches("coordinator0|namenode.*")) {
            process.stepWallClock(TimeUnit.DAYS.toMicros(days));
          }
        });
    scenario.cluster.getNamenodes().forEach(SimulatedProcess::crash);
    scenario.cluster.getCoordinators().forEach(SimulatedProcess::crash);
    scenario.scheduler.runFor(2 * Scheduler.SECOND);

    assertTrueTimestampsFor(3);
    assertThat(listOutliers())
        .extracting(ClockOffset::getSource)
        .containsExactlyInAnyOrder(
            Source.COORDINATOR, Source.INSTANCE, Source.INSTANCE, Source.INSTANCE);
  }

  @ParameterizedTest
  @ValueSource(longs = {365, -365})
  void stepIsIgnoredWhileAnotherCoordinatorIsFrozen(long days) {
    List<SimulatedProcess> coordinators = scenario.cluster.getCoordinators();
    coordinators.get(2).freeze(8 * Scheduler.SECOND, SimulatedProcess.StoppedClocks.NONE);
    coordinators.get(1).stepWallClock(TimeUnit.DAYS.toMicros(days));

    assertTrueTimestampsFor(10);
    assertOnlyOutlier(Source.COORDINATOR, days);
  }

  @ParameterizedTest
  @ValueSource(longs = {365, -365})
  void stepOfASoleCoordinatorIsIgnored(long days) {
    scenario =
        new Scenario(
            ClusterOptions.createDefault(3, 8)
                .withSetting(Setting.COORDINATOR_ADDRESSES, "coordinator0:1"));
    scenario.cluster.getCoordinators().getFirst().stepWallClock(TimeUnit.DAYS.toMicros(days));

    assertTrueTimestampsFor(3);
    assertOnlyOutlier(Source.COORDINATOR, days);
  }

  /** Each of the two processes extrapolates a sample for at most 2 s. */
  @ParameterizedTest
  @CsvSource({"1.02, 80000", "1.045, 130000"})
  void fastClocksDoNotAccumulateALead(double coordinatorRate, long maxLeadMicros) {
    scenario.cluster.getCoordinators().getFirst().setClockRate(coordinatorRate);
    scenario.getOwner(SpatePath.ROOT).setClockRate(1.02);
    scenario.scheduler.runFor(30 * Scheduler.SECOND);

    assertThat(createFileAndMeasureLead()).isBetween(-TOLERANCE_MICROS, maxLeadMicros);
  }

  @Test
  void leadOfStoredTimeIsReported() {
    List<SimulatedProcess> coordinators = scenario.cluster.getCoordinators();
    coordinators.forEach(process -> process.stepWallClock(TimeUnit.DAYS.toMicros(365)));
    scenario.scheduler.runFor(Scheduler.SECOND);
    coordinators.forEach(process -> process.stepWallClock(-TimeUnit.DAYS.toMicros(365)));
    scenario.scheduler.runFor(3 * Scheduler.SECOND);

    assertOnlyOutlier(Source.FLEET, 365);
  }

  private void assertTrueTimestampsFor(int seconds) {
    for (int index = 0; index < 4 * seconds; index++) {
      assertThat(createFileAndMeasureLead()).isCloseTo(0, within(TOLERANCE_MICROS));
      scenario.scheduler.runFor(Scheduler.SECOND / 4);
    }
  }

  private long createFileAndMeasureLead() {
    SpatePath path = SpatePath.parse("/f" + fileCount++);
    return runSuccessfully(scenario.first, createFile(path)).getCtimeMicros()
        - SimulatedProcess.getTrueMicros(scenario.scheduler);
  }

  private void assertOnlyOutlier(Source source, long days) {
    List<ClockOffset> outliers = listOutliers();
    assertThat(outliers).extracting(ClockOffset::getSource).containsExactly(source);
    assertThat(outliers.getFirst().getSeconds())
        .isCloseTo(TimeUnit.DAYS.toSeconds(days), within(1L));
  }

  private List<ClockOffset> listOutliers() {
    SimulatedProcess operator = scenario.cluster.createProcess("operator", Principal.SERVER);
    RpcClient rpc = new RpcClient(operator, scenario.cluster.getNetwork().attachProcess(operator));
    List<FleetStatus> statuses = new ArrayList<>();
    for (String address : scenario.cluster.getCoordinatorAddresses()) {
      rpc.call(
          address,
          Envelope.newBuilder().setCoordinator(CoordinatorMessage.newBuilder().setGetStatus(true)),
          Duration.ofSeconds(1),
          reply -> {
            if (reply != null && reply.getCoordinator().hasStatus()) {
              statuses.add(reply.getCoordinator().getStatus());
            }
          });
    }
    scenario.waitUntil(() -> !statuses.isEmpty());
    return statuses.getFirst().getOutlyingClocksList();
  }
}
