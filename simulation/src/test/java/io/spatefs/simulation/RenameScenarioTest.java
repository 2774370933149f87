package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import org.junit.jupiter.api.Test;

class RenameScenarioTest {
  /** Takes four well-timed operations within one rename, which random seeds almost never draw. */
  @Test
  void ignoresConflictThatExistedOnlyWhileDestinationWasElsewhere() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));
    SpatePath source = SpatePath.parse("/source");
    SpatePath moved = SpatePath.parse("/moved");
    SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
    runSuccessfully(scenario.second, createFile(source));

    var outcome = scenario.startOperation(Requests.rename(source, directory.resolve("f"), false));
    var request = scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasPrepare());
    runSuccessfully(scenario.second, Requests.rename(directory, moved, false));
    runSuccessfully(scenario.second, createFile(moved.resolve("f")));
    request.deliverMessage();
    var conflict =
        scenario.interceptNext(
            envelope -> envelope.getPeer().getReply().getStatus() == Status.ALREADY_EXISTS);
    runSuccessfully(scenario.second, Requests.delete(moved.resolve("f"), false));
    runSuccessfully(scenario.second, Requests.rename(moved, directory, false));
    conflict.deliverMessage();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    ClusterChecker.checkCluster(scenario.cluster);
  }
}
