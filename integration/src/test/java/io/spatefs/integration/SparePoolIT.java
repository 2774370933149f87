package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.platform.local.Role;
import io.spatefs.platform.local.RoleProcess;
import io.spatefs.protocol.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(FreshCluster.TAG)
class SparePoolIT {
  @Test
  void spareServesUnderFaultsAndEndsWithItsCluster() throws IOException {
    ClusterOptions options =
        new ClusterOptions()
            .set(Setting.MIN_INSTANCES, 2)
            .set(Setting.MAX_INSTANCES, 4)
            .set(Setting.SPARE_COUNT, 1);
    LocalCluster cluster = FreshCluster.start("spare-pool", options);
    try (cluster) {
      long sparePid = waitForSuspendedPid(cluster);
      assertThat(listPids(getStatus(cluster).get("instances"))).hasSize(2).doesNotContain(sparePid);

      assertThat(
              Cli.runInProcess(
                      cluster,
                      "chaos",
                      "run",
                      "random",
                      "--faults=kill_instance",
                      "--fault-interval=2s",
                      "--fault-duration=100ms",
                      "--duration=5s",
                      "--rate=200",
                      "--race-groups=1")
                  .requireOutput())
          .contains("PASSED");
      assertThat(listPids(getStatus(cluster).get("instances"))).contains(sparePid);

      RoleProcess invoker = cluster.listProcesses(Role.INVOKER).getFirst();
      waitForSuspendedPid(cluster);
      invoker.stop();
      List<ProcessHandle> oldProcesses = cluster.findNamenodes();
      // The command starts before the invoker has reported its spare again.
      invoker.start();
      Cli.runInProcess(cluster, "cluster", "replace-instances").requireOutput();
      waitForSuspendedPid(cluster);
      await().until(() -> oldProcesses.stream().noneMatch(ProcessHandle::isAlive));
    }
    assertThat(cluster.findAllProcesses()).isEmpty();
  }

  private static long waitForSuspendedPid(LocalCluster cluster) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> getStatus(cluster).at("/pool/spares/0"),
            spare -> spare.path("suspended").asBoolean())
        .get("pid")
        .asLong();
  }

  private static JsonNode getStatus(LocalCluster cluster) throws IOException {
    return new ObjectMapper()
        .readTree(Cli.runInProcess(cluster, "status", "--json").requireOutput());
  }

  private static List<Long> listPids(JsonNode processes) {
    return processes.findValues("pid").stream().map(JsonNode::asLong).toList();
  }
}
