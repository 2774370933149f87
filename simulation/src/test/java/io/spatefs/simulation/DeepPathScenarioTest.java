package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import org.junit.jupiter.api.Test;

/** Operations whose paths need more memory than the caches and the sharer tables have. */
class DeepPathScenarioTest {
  private static final int DEPTH = 400;

  private final Scenario scenario = new Scenario(createOptions());

  private static ClusterOptions createOptions() {
    ClusterOptions defaults = ClusterOptions.createDefault(3, 16);
    return new ClusterOptions(
        defaults.settings(),
        1 << 17,
        defaults.nameScanSize(),
        defaults.latencyNanos(),
        defaults.storeLatencyNanos(),
        defaults.iterationNanos(),
        0,
        0);
  }

  /** Builds from the bottom up, which needs only short paths. */
  private SpatePath makeDeepDirectory(String name) {
    SpatePath top = scenario.makeDirectory(SpatePath.ROOT.resolve(name));
    SpatePath path = top;
    while (path.getDepth() < DEPTH) {
      SpatePath parent = scenario.makeDirectory(SpatePath.parse("/parent" + path.getDepth()));
      runSuccessfully(scenario.second, Requests.rename(top, parent.resolve(name), false));
      runSuccessfully(scenario.second, Requests.rename(parent, top, false));
      path = path.resolve(name);
    }
    return path;
  }

  @Test
  void renamesBetweenTwoDeepPaths() {
    SpatePath source = makeDeepDirectory("s").resolve("file");
    runSuccessfully(scenario.first, createFile(source));
    SpatePath destination = makeDeepDirectory("d").resolve("file");

    runSuccessfully(scenario.first, Requests.rename(source, destination, false));

    assertThat(scenario.getStatStatus(destination)).isEqualTo(Status.OK);
    assertThat(scenario.getStatStatus(source)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void endsATaskThatIsWokenWithoutProgress() {
    SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
    scenario
        .cluster
        .getNetwork()
        .setInterceptor((_, envelope) -> envelope.getPeer().getRequest().hasShareEntryWith());
    ClientRequest.Builder stat =
        Requests.stat(directory.resolve("file"))
            .setPartition(
                Partitioning.hashDirectory(directory, scenario.cluster.getPartitionCount()));

    assertThat(scenario.sendAttempt("alice", stat.build()).getStatus())
        .isEqualTo(Status.UNAVAILABLE);
  }
}
