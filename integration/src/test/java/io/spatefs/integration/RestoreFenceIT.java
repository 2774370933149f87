package io.spatefs.integration;

import static java.util.Objects.requireNonNull;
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
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
  void clientThatOutlivesARestoreIsRefused(@TempDir Path backup) throws Exception {
    ClusterOptions options =
        new ClusterOptions().setInstanceCount(2).set(Setting.PARTITION_COUNT, 8);
    try (LocalCluster cluster = FreshCluster.start("restore-fence", options);
        SpateClient survivor = SpateClient.connect(cluster.loadSettings());
        FileContents contents = new FileContents(survivor, cluster.loadSettings());
        GatewayProcess gateway = new GatewayProcess(cluster)) {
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
      assertThat(fetchStatusCode(cluster, gateway, "/later")).isEqualTo(200);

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
      // The gateway replaces a client that was refused.
      assertThat(fetchStatusCode(cluster, gateway, "/later")).isEqualTo(503);
      assertThat(fetchStatusCode(cluster, gateway, "/later")).isEqualTo(404);
      assertThat(fetchStatusCode(cluster, gateway, "/log")).isEqualTo(200);
      try (SpateClient client = SpateClient.connect(cluster.loadSettings())) {
        assertThat(client.stat("/log").getSize()).isZero();
        client.create("/_SUCCESS");
      }
    }
  }

  /** A gateway needs the JVM options of the launcher. */
  private static final class GatewayProcess implements AutoCloseable {
    private final Process process;
    final String rootUrl;

    GatewayProcess(LocalCluster cluster) throws IOException {
      process =
          Cli.buildCommand(cluster, "gateway", "--listen=127.0.0.1:0")
              .redirectError(cluster.getDirectory().resolve("gateway.log").toFile())
              .start();
      rootUrl = requireNonNull(process.inputReader().readLine()).replace("serving ", "");
    }

    @Override
    public void close() {
      process.destroyForcibly();
    }
  }

  private static int fetchStatusCode(LocalCluster cluster, GatewayProcess gateway, String path)
      throws IOException, InterruptedException {
    Path tokenFile = Settings.load(cluster.getClientConfig()).getPath(Setting.TOKEN_FILE);
    URI uri = URI.create(gateway.rootUrl + path + "?op=GETFILESTATUS");
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
              HttpRequest.newBuilder(uri)
                  .header("Authorization", "Bearer " + Files.readString(tokenFile).strip())
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static void assertFenced(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SpateException.class,
            e -> assertThat(e.getStatus()).isEqualTo(Status.CLUSTER_RESTORED));
  }
}
