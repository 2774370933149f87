package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.LockRequests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag(FreshCluster.TAG)
class RestoreFenceIT {
  @Test
  void clientThatOutlivesARestoreIsRefused(@TempDir Path backup) throws IOException {
    ClusterOptions options =
        new ClusterOptions().setInstanceCount(2).set(Setting.PARTITION_COUNT, 8);
    try (LocalCluster cluster = FreshCluster.start("restore-fence", options);
        SpateClient survivor = SpateClient.connect(cluster.loadSettings());
        FileContents contents = new FileContents(survivor, cluster.loadSettings())) {
      OpenFile log = contents.create("/log", 0644, false);
      long sessionId =
          survivor
              .execute(LockRequests.changeSession(0, LockSessionRequest.Action.OPEN))
              .getLock()
              .getSessionId();
      Cli.runInProcess(cluster, "backup", backup.toString()).requireOutput();
      OpenFile later = contents.create("/later", 0644, false);
      for (OpenFile file : List.of(log, later)) {
        file.append(StandardCharsets.UTF_8.encode("record"));
      }

      cluster.killAll();
      try (var stores = Files.newDirectoryStream(cluster.getDirectory(), "store-[0-9]")) {
        for (Path store : stores) {
          LocalCluster.deleteRecursively(store);
        }
      }
      options.setStoreOnly(true);
      cluster.start();
      Cli.runInProcess(cluster, "restore", backup.toString()).requireOutput();
      options.setStoreOnly(false);
      cluster.start();

      assertFenced(log::close);
      assertFenced(later::close);
      assertFenced(() -> contents.openForRead("/log"));
      assertFenced(
          () ->
              survivor.execute(
                  LockRequests.changeSession(sessionId, LockSessionRequest.Action.RENEW)));
      assertFenced(() -> survivor.create("/_SUCCESS"));
      try (SpateClient client = SpateClient.connect(cluster.loadSettings())) {
        assertThat(client.stat("/log").getSize()).isZero();
        client.create("/_SUCCESS");
      }
    }
  }

  private static void assertFenced(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SpateException.class,
            e -> assertThat(e.getStatus()).isEqualTo(Status.CLUSTER_RESTORED));
  }
}
