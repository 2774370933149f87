package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sharers keep their copies across a takeover, and the new owner invalidates them (C5). */
class RetainedCopyScenarioTest {
  private static final SpatePath TOP = SpatePath.parse("/top");

  @ParameterizedTest(name = "maxDirectInvalidations={0}")
  @ValueSource(ints = {1, 48})
  void copySurvivesTakeoverUntilTheNewOwnerWritesIt(int maxDirectInvalidations) {
    Scenario scenario =
        new Scenario(
            ClusterOptions.createDefault(8, 32)
                .withSetting(Setting.MAX_DIRECT_INVALIDATIONS, maxDirectInvalidations));
    SimulatedProcess lostOwner = scenario.getOwner(SpatePath.ROOT);
    List<SpatePath> files =
        scenario.makeDirectories(scenario.makeDirectory(TOP), "d", 40).stream()
            .filter(directory -> !scenario.getOwner(directory).equals(lostOwner))
            .map(directory -> directory.resolve("f"))
            .toList();
    files.forEach(file -> runSuccessfully(scenario.second, createFile(file)));
    List<String> fetchedNames = new ArrayList<>();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (_, envelope) -> {
              if (envelope.getPeer().getRequest().hasShareEntryWith()) {
                fetchedNames.add(envelope.getPeer().getRequest().getName().toStringUtf8());
              }
              return false;
            });

    lostOwner.crash();
    scenario.scheduler.runFor(Scheduler.SECOND / 10);

    assertThat(files.stream().map(scenario::getStatStatus)).containsOnly(Status.OK);
    assertThat(fetchedNames).doesNotContain(TOP.getName());
    runSuccessfully(scenario.second, Requests.rename(TOP, SpatePath.parse("/moved"), false));
    assertThat(files.stream().map(scenario::getStatStatus)).containsOnly(Status.NOT_FOUND);
    ClusterChecker.checkCluster(scenario.cluster);
  }
}
