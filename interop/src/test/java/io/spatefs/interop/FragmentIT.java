package io.spatefs.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Mounts and faults on a cluster that splits every directory at its fourth name. */
class FragmentIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster("--set=namenode.split.rate=1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stopProcesses();
  }

  @Test
  void mountsFollowPosixInSplitDirectories() throws IOException {
    assertThat(
            TestCluster.runCommand(
                "python3",
                "-B",
                TestCluster.SCRIPTS.resolve("split_directories.py").toString(),
                cluster.getMount("first", cluster.getOperatorConfig()).toString(),
                cluster.getMount("second", cluster.getOperatorConfig()).toString()))
        .contains("OK");
    assertThat(TestCluster.runSpate(cluster.getOperatorConfig(), "fsck")).contains("fsck: clean");
  }

  @Test
  void uploadsFilesWhoseTemporaryNamesAreInOtherFragments() throws IOException {
    Settings settings = Settings.load(cluster.getOperatorConfig());
    try (SpateClient client = SpateClient.connect(settings);
        FileContents contents = new FileContents(client, settings)) {
      client.mkdir("/uploads");
      for (int size = 1; size <= 20; size++) {
        String path = "/uploads/" + size % 10;
        contents.upload(
            Requests.create(SpatePath.parse(path), 0644, true),
            new ByteArrayInputStream(new byte[size]));
        assertThat(client.stat(path).getSize()).isEqualTo(size);
      }
      assertThat(client.list("/uploads")).hasSize(10);
    }
  }

  @Test
  void chaosLoadFindsNoViolation() throws IOException {
    assertThat(
            TestCluster.runSpate(
                cluster.getOperatorConfig(),
                "chaos",
                "run",
                "random",
                "--faults=kill_instance,freeze_instance",
                "--fault-interval=1s",
                "--duration=5s",
                "--rate=200",
                "--race-groups=1"))
        .contains("PASSED");
  }
}
