package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.hdfs.HdfsOperations;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A call of several requests, of which one meets a refused token. The call may fail, but must not
 * take the refusal for a fact about an entry.
 */
class RefusedTokenIT {
  private Path tokenFile;
  private Path localFile;
  private Settings settings;
  private SpateClient alice;
  private RefusingProxy proxy;

  @BeforeEach
  void startProxy(@TempDir Path directory) throws IOException {
    tokenFile = directory.resolve("token");
    localFile = Files.writeString(directory.resolve("source"), "new");
    Cli.runInProcess(SharedCluster.get(), "token", "issue", "alice", "--output=" + tokenFile)
        .requireOutput();
    settings = SharedCluster.get().loadSettings().with(Setting.TOKEN_FILE, tokenFile.toString());
    alice = SpateClient.connect(settings);
    proxy = new RefusingProxy(settings, Token.read(tokenFile));
  }

  @AfterEach
  void stopProxy() {
    proxy.close();
    alice.close();
  }

  @Test
  void hdfsRenameKeepsTheTargetOfALink() throws IOException {
    refuseEachRequest(
        root -> {
          alice.create(root + "/file");
          alice.createSymlink(root + "/link", "file");
          SpatePath link = SpatePath.parse(root + "/link");
          runHdfs(hdfs -> hdfs.renameExactly(link, SpatePath.parse(root + "/file"), true));
          assertThat(alice.statLink(root + "/file").getType()).isEqualTo(EntryType.FILE);
        });
  }

  @Test
  void hdfsSetPermissionKeepsTheSetgidBit() throws IOException {
    refuseEachRequest(
        root -> {
          String directory = root + "/directory";
          alice.mkdir(directory);
          alice.setAttributes(directory, new AttributeChanges().setMode(02775));
          boolean succeeded = runHdfs(hdfs -> hdfs.setPermission(SpatePath.parse(directory), 0750));
          assertThat(alice.stat(directory).getMode()).isEqualTo(succeeded ? 02750 : 02775);
        });
  }

  @Test
  void hdfsCreateGivesAncestorsTheModeOfTheirParent() throws IOException {
    refuseEachRequest(
        root -> {
          alice.mkdir(root + "/private", 0700);
          SpatePath file = SpatePath.parse(root + "/private/directory/file");
          boolean succeeded =
              runHdfs(hdfs -> hdfs.create(file, 0644, false, OptionalInt.of(0755), alice::execute));
          assertThat(succeeded || proxy.hasRefused()).isTrue();
          if (succeeded) {
            assertThat(alice.stat(file.getParent().toString()).getMode()).isEqualTo(0700);
          }
        });
  }

  @Test
  void mvKeepsTheTargetOfALink() throws IOException {
    refuseEachRequest(
        root -> {
          alice.create(root + "/file");
          alice.createSymlink(root + "/link", "file");
          assertThat(runFs("mv", root + "/link", root + "/file").exitStatus()).isOne();
          assertThat(alice.statLink(root + "/file").getType()).isEqualTo(EntryType.FILE);
        });
  }

  @Test
  void duCountsANestedOperandOnce() throws IOException {
    refuseEachRequest(
        root -> {
          alice.mkdirs(root + "/a/b", 0755);
          Cli.Result result = runFs("du", "-s", "--inodes", root + "/a", root + "/a/b");
          if (result.exitStatus() == 0 || !proxy.hasRefused()) {
            assertThat(result.output().lines()).containsExactly("2\t" + root + "/a");
          }
        });
  }

  @Test
  void forcedPutKeepsTheIdOfAWritableFile() throws IOException {
    refuseEachRequest(
        root -> {
          String file = root + "/file";
          long id = alice.create(file).getId();
          runForcedPut(file);
          assertThat(alice.stat(file).getId()).isEqualTo(id);
        });
  }

  @Test
  void forcedPutKeepsTheModeOfAReadOnlyFile() throws IOException {
    refuseEachRequest(
        root -> {
          String file = root + "/file";
          alice.create(file, 0440, false);
          runForcedPut(file);
          assertThat(alice.stat(file).getMode()).isEqualTo(0440);
        });
  }

  /** Each further entry would cost three refused handshakes, and print one more error. */
  @Test
  void fsCommandEndsAtTheFirstRefusal() throws IOException {
    proxy.makeRefusalsPersistent();
    refuseEachRequest(
        root -> {
          alice.mkdirs(root + "/a/x", 0755);
          alice.mkdirs(root + "/a/y", 0755);
          alice.mkdirs(root + "/b", 0755);
          Cli.Result result = runFs("du", "-s", root + "/a", root + "/b");
          if (proxy.hasRefused()) {
            result.assertError("token refused");
          } else {
            result.requireOutput();
          }
        });
  }

  /** A client renews its token after 401, and gives up after 403. */
  @Test
  void keyedWebHdfsRequestNeverReportsAnExpiryAsADeniedEntry() throws IOException {
    proxy.makeRefusalsPersistent();
    Process gateway =
        Cli.buildCommand(
                SharedCluster.get(),
                "gateway",
                "--listen=127.0.0.1:0",
                "--set=client.mode=light",
                "--set=coordinator.addresses=" + proxy.getAddress())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      String rootUrl = gateway.inputReader().readLine().substring("serving ".length());
      refuseEachRequest(
          root -> {
            HttpRequest request =
                HttpRequest.newBuilder(URI.create(rootUrl + root + "/directory?op=MKDIRS"))
                    .header("Authorization", "Bearer " + Token.read(tokenFile).encode())
                    .header("Idempotency-Key", Instant.now().getEpochSecond() + "-nonce")
                    .PUT(HttpRequest.BodyPublishers.noBody())
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                .isIn(proxy.hasRefused() ? List.of(401, 504) : List.of(200));
          });
    } finally {
      gateway.destroyForcibly();
    }
  }

  /** Runs {@code check} in a new directory for each request of its call, and once without fault. */
  private void refuseEachRequest(ThrowingConsumer<String> check) throws IOException {
    int requestIndex = 0;
    do {
      proxy.scheduleRefusal(requestIndex++);
      check.accept(SharedCluster.createDirectory());
    } while (proxy.hasRefused());
    assertThat(requestIndex).as("runs, of which the last had no refusal").isGreaterThan(2);
  }

  /** Returns whether {@code call} succeeded. */
  private boolean runHdfs(ThrowingConsumer<HdfsOperations> call) {
    Settings proxied =
        settings
            .with(Setting.CLIENT_MODE, "light")
            .with(Setting.COORDINATOR_ADDRESSES, proxy.getAddress());
    try (SpateClient client = SpateClient.connect(proxied).withSymlinksFollowedByReads();
        FileContents contents = new FileContents(client, proxied)) {
      Throwable failure = catchThrowable(() -> call.acceptThrows(new HdfsOperations(contents)));
      if (failure != null) {
        assertThat(failure).isInstanceOf(OperationFailedException.class);
      }
      return failure == null;
    }
  }

  private void runForcedPut(String file) throws IOException {
    if (runFs("put", "-f", localFile.toString(), file).exitStatus() == 0 || !proxy.hasRefused()) {
      assertThat(alice.stat(file).getSize()).isEqualTo(Files.size(localFile));
    }
  }

  private Cli.Result runFs(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("fs"));
    command.addAll(List.of(arguments));
    command.add("--set=token.file=" + tokenFile);
    command.add("--set=client.mode=light");
    command.add("--set=coordinator.addresses=" + proxy.getAddress());
    return Cli.runInProcess(SharedCluster.get(), command.toArray(String[]::new));
  }
}
