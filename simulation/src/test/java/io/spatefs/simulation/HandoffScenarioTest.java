package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandoffScenarioTest {
  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 2));

  @Test
  void ownerServesAgainWhenItsSuccessorDiesWithTheOnlyCopyOfTheNewTable() {
    List<Envelope> replies = new ArrayList<>();
    SimulatedProcess successor = scenario.startRootHandoff(replies::add);
    scenario.waitUntil(() -> !replies.isEmpty());
    assertThat(replies.getFirst().getPeer().getHandoffReply().getReleasedCount()).isOne();
    successor.crash();

    Duration stall =
        scenario.measureDuration(
            () -> runSuccessfully(scenario.first, createFile(SpatePath.parse("/f"))));

    assertThat(stall).isLessThan(Duration.ofSeconds(5));
    ClusterChecker.checkCluster(scenario.cluster);
  }
}
