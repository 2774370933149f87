package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.SpateClient;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.platform.local.Role;
import io.spatefs.platform.local.RoleProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Restarts under load: no operation fails, and each takes effect exactly once. */
@Tag(FreshCluster.TAG)
class RestartIT {
  private final Map<String, Long> acknowledgedIds = new ConcurrentHashMap<>();

  @Test
  void acknowledgedWritesSurviveKillOfEveryProcess() throws Exception {
    try (LocalCluster cluster =
            FreshCluster.start("kill-all", new ClusterOptions().setInstanceCount(2));
        SpateClient client = SpateClient.connect(cluster.loadSettings())) {
      try (BackgroundLoad load = startLoad(client)) {
        load.waitForProgress();
        cluster.killAll();
        assertThat(cluster.findAllProcesses()).isEmpty();
        Cli.run(cluster, "cluster", "up", "--dir=" + cluster.getDirectory()).requireOutput();
        load.waitForProgress();
      }
      checkNamespace(cluster, client);
    }
  }

  /** The procedure of docs/deployment.md. */
  @Test
  void rollingRestartFailsNoOperation() throws Exception {
    try (LocalCluster cluster =
            FreshCluster.start("rolling", new ClusterOptions().setInstanceCount(2));
        SpateClient client = SpateClient.connect(cluster.loadSettings())) {
      List<ProcessHandle> oldProcesses = cluster.findAllProcesses();
      try (BackgroundLoad load = startLoad(client)) {
        for (Role role : Role.values()) {
          for (RoleProcess process : cluster.listProcesses(role)) {
            process.stop();
            load.waitForProgress();
            if (Role.SERVERS.contains(role)) {
              await()
                  .atMost(Duration.ofMinutes(2))
                  .untilAsserted(
                      () ->
                          assertThat(Cli.runInProcess(cluster, "status").output())
                              .containsPattern("Problem: .*" + process.getAddress()));
            }
            process.start();
            Cli.runInProcess(cluster, "status", "--wait=2m").requireOutput();
          }
        }
        for (ProcessHandle namenode : cluster.findNamenodes()) {
          namenode.destroy();
          load.waitForProgress();
          Cli.runInProcess(cluster, "status", "--wait=2m").requireOutput();
        }
        List<ProcessHandle> namenodes = cluster.findNamenodes();
        Cli.runInProcess(cluster, "cluster", "replace-instances", "--timeout=2m").requireOutput();
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> namenodes.stream().noneMatch(ProcessHandle::isAlive));
        load.waitForProgress();
      }
      assertThat(cluster.findAllProcesses()).doesNotContainAnyElementsOf(oldProcesses);
      checkNamespace(cluster, client);
    }
  }

  private BackgroundLoad startLoad(SpateClient client) throws IOException {
    client.mkdir("/final");
    return new BackgroundLoad(
        4,
        index -> {
          String directory = "/stage/" + index;
          client.mkdirs(directory);
          long id = client.create(directory + "/part").getId();
          client.rename(directory + "/part", "/final/" + index);
          acknowledgedIds.put(Long.toString(index), id);
          client.delete(directory);
        });
  }

  private void checkNamespace(LocalCluster cluster, SpateClient client) throws IOException {
    assertThat(
            client.list("/final").stream()
                .collect(
                    Collectors.toMap(DirectoryEntry::name, entry -> entry.attributes().getId())))
        .isNotEmpty()
        .isEqualTo(acknowledgedIds);
    assertThat(client.list("/stage")).isEmpty();
    Cli.runInProcess(cluster, "fsck").requireOutput();
  }
}
