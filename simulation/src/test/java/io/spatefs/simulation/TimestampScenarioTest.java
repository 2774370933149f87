package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TimestampScenarioTest {
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));

  @Test
  void laterFileIsNotOlderWithServerClocksHoursApart() {
    SpatePath outputs = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
    scenario.getOwner(SpatePath.ROOT).stepWallClock(HOUR_MICROS);
    scenario.getOwner(outputs).stepWallClock(-HOUR_MICROS);
    scenario.scheduler.runFor(Scheduler.SECOND);

    List<Long> times = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String name = "f" + index;
      times.add(
          runSuccessfully(scenario.first, createFile(SpatePath.ROOT.resolve(name)))
              .getMtimeMicros());
      times.add(
          runSuccessfully(scenario.second, createFile(outputs.resolve(name))).getMtimeMicros());
    }
    assertThat(times).isSorted();
  }

  @Test
  void writesSucceedAfterRestartWithoutClocksThatWereHoursAhead() {
    stepCoordinatorClocks(8 * HOUR_MICROS);
    scenario.scheduler.runFor(Scheduler.SECOND);
    runSuccessfully(scenario.first, Requests.stat(SpatePath.ROOT));
    Attributes before = runSuccessfully(scenario.first, createFile(SpatePath.parse("/before")));

    crashServers();
    scenario.scheduler.runFor(10 * Scheduler.SECOND);

    for (var client : List.of(scenario.first, scenario.second)) {
      runSuccessfully(client, Requests.stat(SpatePath.ROOT));
      Attributes after = runSuccessfully(client, createFile(SpatePath.parse("/after")));
      assertThat(after.getCtimeMicros()).isGreaterThan(before.getCtimeMicros());
      runSuccessfully(client, Requests.delete(SpatePath.parse("/after"), false));
    }
  }

  @ParameterizedTest
  @EnumSource
  void clientsThatStartDuringARestartWriteUnderTheStoredTime(ClientMode mode) {
    stepCoordinatorClocks(8 * HOUR_MICROS);
    scenario.scheduler.runFor(Scheduler.SECOND);
    runSuccessfully(scenario.first, Requests.stat(SpatePath.ROOT));
    runSuccessfully(scenario.first, createFile(SpatePath.parse("/before")));
    crashServers();
    List<Status> statuses = new ArrayList<>();
    int clientCount = 100;
    for (int index = 0; index < clientCount; index++) {
      scenario
          .cluster
          .addClient(Principal.SERVER, mode)
          .startOperation(
              createFile(SpatePath.parse("/f" + index)), reply -> statuses.add(reply.getStatus()));
      scenario.scheduler.runFor(50 * Scheduler.MILLISECOND);
    }
    scenario.waitUntil(() -> statuses.size() == clientCount);
    assertThat(statuses).containsOnly(Status.OK);
  }

  @Test
  void firstWriteAfterAClockJumpSucceeds() {
    stepCoordinatorClocks(8 * HOUR_MICROS);
    scenario.scheduler.runFor(Scheduler.SECOND);
    // The first create moves the outcome horizon past the second client's estimate.
    runSuccessfully(scenario.first, createFile(SpatePath.parse("/first")));
    runSuccessfully(scenario.second, createFile(SpatePath.parse("/second")));
  }

  private void stepCoordinatorClocks(long deltaMicros) {
    scenario.cluster.getCoordinators().forEach(process -> process.stepWallClock(deltaMicros));
  }

  private void crashServers() {
    scenario.cluster.getNamenodes().forEach(SimulatedProcess::crash);
    List.copyOf(scenario.cluster.getCoordinators()).forEach(SimulatedProcess::crash);
  }

  @Test
  void untouchedFileKeepsItsTimesInWarmAndColdCaches() {
    SpatePath file = SpatePath.parse("/f");
    Attributes created = runSuccessfully(scenario.first, createFile(file));

    for (int restartCount = 0; restartCount < 3; restartCount++) {
      ClientReply listing = scenario.second.runOperation(Requests.list(SpatePath.ROOT, 10));
      assertThat(Messages.parse(ListingPage.parser(), listing.getPage()).getAttributesList())
          .containsExactly(created.toByteString());
      assertThat(runSuccessfully(scenario.second, Requests.stat(file))).isEqualTo(created);
      scenario.cluster.getNamenodes().forEach(SimulatedProcess::crash);
    }
  }
}
