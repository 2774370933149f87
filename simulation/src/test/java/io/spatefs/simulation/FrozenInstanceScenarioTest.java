package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations here are simulated, so they do not depend on the machine. */
class FrozenInstanceScenarioTest {
  private static final long FREEZE_NANOS = 20 * Scheduler.SECOND;
  private static final Duration MAX_SHARER_STALL = Duration.ofMillis(350);
  private static final Duration MAX_OWNER_STALL = Duration.ofMillis(600);
  private static final SpatePath TOP = SpatePath.parse("/a");
  private static final SpatePath MOVED = SpatePath.parse("/moved");

  @ParameterizedTest(name = "clocksStop={0}")
  @ValueSource(booleans = {false, true})
  void zombieDoesNotServeRenamedPath(boolean clocksStop) {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
    SpatePath file =
        scenario.makeDirectoryOnOtherInstance(scenario.makeDirectory(TOP)).resolve("f");
    runSuccessfully(scenario.first, createFile(file));
    SimulatedProcess zombie = scenario.getOwner(file.getParent());
    Supplier<Status> pinnedStat = scenario.pinStatToOwner(file);
    assertThat(pinnedStat.get()).isEqualTo(Status.OK);
    scenario
        .cluster
        .getNetwork()
        .partitionLinks(
            sender -> sender.getPrincipal().server(),
            zombie::equals,
            FREEZE_NANOS + Scheduler.SECOND / 10,
            false);
    zombie.freeze(FREEZE_NANOS, clocksStop ? StoppedClocks.BOTH : StoppedClocks.NONE);

    assertThat(measureRename(scenario)).isLessThanOrEqualTo(MAX_SHARER_STALL);
    // When it wakes, the zombie reads the request before any message from a server.
    assertThat(pinnedStat.get()).isIn(Status.NOT_FOUND, Status.UNAVAILABLE, Status.NOT_OWNER);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @ParameterizedTest(name = "killed={0}")
  @ValueSource(booleans = {false, true})
  void lostOwnerStallsItsPartitionsBriefly(boolean killed) {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
    scenario.makeDirectory(TOP);
    if (killed) {
      scenario.cluster.getPlatform().setExitReportLossProbability(1);
      scenario.getOwner(SpatePath.ROOT).crash();
    } else {
      scenario.getOwner(SpatePath.ROOT).freeze(FREEZE_NANOS, StoppedClocks.NONE);
    }

    assertThat(measureRename(scenario)).isLessThanOrEqualTo(MAX_OWNER_STALL);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @ParameterizedTest(name = "coordinatorIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void ownerLostWithACoordinatorStallsItsPartitionsBriefly(int coordinatorIndex) {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
    scenario.makeDirectory(TOP);

    scenario.getOwner(SpatePath.ROOT).freeze(FREEZE_NANOS, StoppedClocks.NONE);
    scenario
        .cluster
        .getCoordinators()
        .get(coordinatorIndex)
        .freeze(FREEZE_NANOS, StoppedClocks.NONE);

    assertThat(measureRename(scenario)).isLessThanOrEqualTo(MAX_OWNER_STALL);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void reportedExitOfAnOwnerIsNotDelayedByItsLease() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
    scenario.makeDirectory(TOP);

    scenario.getOwner(SpatePath.ROOT).crash();

    assertThat(measureRename(scenario)).isLessThan(Duration.ofMillis(100));
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void frozenSharerDelaysWriteButNotReadsBelowIt() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(10, 40));
    List<SpatePath> directories = shareTopDirectory(scenario, 40);
    scenario.getOwner(directories.getFirst()).freeze(FREEZE_NANOS, StoppedClocks.NONE);
    List<ClientReply> writeReplies = new ArrayList<>();
    scenario.first.startOperation(
        Requests.setAttributes(TOP, update -> update.setMode(0777)), writeReplies::add);

    List<Duration> readDurations = new ArrayList<>();
    while (writeReplies.isEmpty()) {
      readDurations.add(
          scenario.measureDuration(
              () -> scenario.getStatStatus(directories.getLast().resolve("f"))));
    }
    assertThat(writeReplies.getFirst().getStatus()).isEqualTo(Status.OK);
    assertThat(Collections.max(readDurations)).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void thousandInstancesInvalidateDirectoryWithTwentyFrozen() {
    Scenario scenario =
        new Scenario(
            ClusterOptions.createDefault(1_000, 2_000).withSetting(Setting.DEPLOYMENT_COUNT, 10));
    assertThat(scenario.cluster.getNamenodes()).hasSize(1_000);
    List<SpatePath> directories = shareTopDirectory(scenario, 1_000);
    assertThat(directories).hasSizeGreaterThan(400);
    directories
        .subList(0, 20)
        .forEach(
            directory -> scenario.getOwner(directory).freeze(Scheduler.SECOND, StoppedClocks.NONE));
    scenario.getOwner(directories.getLast()).crash();

    assertThat(measureRename(scenario)).isLessThanOrEqualTo(MAX_SHARER_STALL);
    assertThat(listDirectories(scenario, TOP, directories)).containsOnly(Status.NOT_FOUND);
    scenario.scheduler.runFor(Scheduler.SECOND);
    assertThat(listDirectories(scenario, MOVED, directories)).containsOnly(Status.OK);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  /**
   * Makes directories in {@code TOP}, and returns one for each instance that now shares its entry.
   */
  private static List<SpatePath> shareTopDirectory(Scenario scenario, int directoryCount) {
    scenario.makeDirectory(TOP);
    List<SpatePath> directories =
        IntStream.range(0, directoryCount).mapToObj(index -> TOP.resolve("d" + index)).toList();
    for (int start = 0; start < directoryCount; start += 10) {
      scenario.runConcurrently(
          directories.subList(start, start + 10).stream()
              .map(path -> Requests.mkdir(path, 0755))
              .toList());
    }
    assertThat(listDirectories(scenario, TOP, directories)).containsOnly(Status.OK);
    Set<SimulatedProcess> seen =
        new HashSet<>(List.of(scenario.getOwner(SpatePath.ROOT), scenario.getOwner(TOP)));
    return directories.stream().filter(path -> seen.add(scenario.getOwner(path))).toList();
  }

  private static List<Status> listDirectories(
      Scenario scenario, SpatePath parent, List<SpatePath> directories) {
    return scenario.runConcurrently(
        directories.stream()
            .map(path -> Requests.list(parent.resolve(path.getName()), 1))
            .toList());
  }

  private static Duration measureRename(Scenario scenario) {
    return scenario.measureDuration(
        () -> runSuccessfully(scenario.second, Requests.rename(TOP, MOVED, false)));
  }
}
