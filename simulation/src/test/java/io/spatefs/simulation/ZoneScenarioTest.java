package io.spatefs.simulation;

import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static io.spatefs.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.cluster.SimulatedPlatform;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet in three zones, each with a coordinator. The first coordinator is the assigner. */
class ZoneScenarioTest {
  private static final long ELECTION_NANOS = 450 * MILLISECOND;

  private final Scenario scenario =
      new Scenario(
          ClusterOptions.createDefault(6, 64)
              .withZones()
              .withSetting(Setting.MAX_INSTANCES, 30)
              .withSetting(Setting.SPARE_COUNT, 3)
              .withSetting(Setting.INSTANCE_LIFETIME, "1m"));
  private final SimulatedPlatform platform = scenario.cluster.getPlatform();

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void lostZoneStallsOperationsBrieflyAndRegainsItsShare(int zoneIndex) {
    SteadyLoad load = new SteadyLoad(scenario);
    scenario.scheduler.runFor(3 * SECOND);
    assertThat(countByZone(false)).containsExactly(2L, 2L, 2L);
    assertThat(countByZone(true)).containsExactly(1L, 1L, 1L);
    load.takeLongestLatency();

    platform.cutPower(zoneIndex, 7 * SECOND);
    scenario
        .cluster
        .getStore()
        .startOutage(partition -> partition % 3 == zoneIndex, _ -> true, ELECTION_NANOS);
    scenario.scheduler.runFor(2 * SECOND);
    assertThat(load.takeLongestLatency()).isLessThan(Duration.ofMillis(700));
    assertThat(countByZone(false))
        .as("the other zones' spares serve")
        .containsExactlyInAnyOrder(2L, 3L, 3L);
    scenario.scheduler.runFor(4 * SECOND);
    assertThat(load.takeLongestLatency()).isLessThan(Duration.ofMillis(100));
    assertThat(platform.getLostRequestCount()).isZero();

    scenario.scheduler.runFor(3 * SECOND);
    load.stopWorkers();
    assertThat(load.takeLongestLatency()).isLessThan(Duration.ofMillis(350));
    scenario.scheduler.runFor(20 * SECOND);
    assertThat(countByZone(false)).containsExactly(2L, 2L, 2L);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  /** One session in nine has both of its relays in the lost zone. */
  @Test
  void lightSessionsLeaveTheLostZone() {
    List<Long> latencies = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      repeatStat(scenario.cluster.addClient(Principal.SERVER, ClientMode.LIGHT), latencies);
    }
    scenario.scheduler.runFor(2 * SECOND);

    platform.cutPower(0, 20 * SECOND);
    scenario.scheduler.runFor(4 * SECOND);

    assertThat(Collections.max(latencies) / MILLISECOND).isBetween(250L, 1_200L);
  }

  private void repeatStat(SimulatedClient client, List<Long> latencies) {
    Scheduler scheduler = scenario.scheduler;
    long startNanos = scheduler.getNanos();
    client.startOperation(
        Requests.stat(SpatePath.ROOT),
        _ -> {
          latencies.add(scheduler.getNanos() - startNanos);
          scheduler.schedule(
              scheduler.drawNanos(100 * MILLISECOND, 300 * MILLISECOND),
              () -> repeatStat(client, latencies));
        });
  }

  @Test
  void fleetStaysEvenWhenItGrowsShrinksAndExpires() {
    for (long perZone : List.of(4L, 2L)) {
      scenario.resizeFleet((int) (3 * perZone));
      scenario.scheduler.runFor(12 * SECOND);
      assertThat(countByZone(false)).containsExactly(perZone, perZone, perZone);
    }
    List<SimulatedProcess> original = scenario.cluster.getNamenodes();
    for (int second = 0; second < 75; second++) {
      scenario.scheduler.runFor(SECOND);
      assertThat(countByZone(false)).allMatch(count -> count >= 2);
    }
    assertThat(original).noneMatch(SimulatedProcess::isAlive);
  }

  private List<Long> countByZone(boolean suspended) {
    return IntStream.range(0, 3)
        .mapToObj(
            zoneIndex ->
                platform.listNamenodes(zoneIndex).stream()
                    .filter(process -> process.isSuspended() == suspended)
                    .count())
        .toList();
  }
}
