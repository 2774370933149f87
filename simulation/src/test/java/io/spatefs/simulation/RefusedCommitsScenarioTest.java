package io.spatefs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusedCommitsScenarioTest {
  @Test
  void readsContinueWhileAnOwnerIsDueForReplacement() {
    Scenario scenario =
        new Scenario(
            ClusterOptions.createDefault(2, 8).withSetting(Setting.INSTANCE_LIFETIME, "10s"));
    List<SpatePath> directories = scenario.makeDirectories(SpatePath.ROOT, "d", 16);
    List<SimulatedProcess> owners = directories.stream().map(scenario::getOwner).toList();

    scenario.cluster.getStore().refuseWrites(60 * Scheduler.SECOND);
    for (int second = 0; second < 55; second++) {
      scenario.scheduler.runFor(Scheduler.SECOND);
      assertThat(
              scenario.measureDuration(
                  () ->
                      assertThat(directories)
                          .allMatch(
                              directory ->
                                  scenario.getStatStatus(directory.resolve("f"))
                                      == Status.NOT_FOUND)))
          .as("second %d", second)
          .isLessThan(Duration.ofSeconds(1));
    }

    scenario.waitUntil(() -> owners.stream().noneMatch(SimulatedProcess::isAlive));
  }
}
