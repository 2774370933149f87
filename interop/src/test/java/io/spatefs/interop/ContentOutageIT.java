package io.spatefs.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.spatefs.client.Futures;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.Requests;
import io.spatefs.client.RetryableException;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.GarbageCollector;
import io.spatefs.client.content.OpenFile;
import io.spatefs.client.content.Upload;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.SoftAssertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writers in outages that outlast their deadline, and transfers that outlast the retry history. */
@Timeout(120)
class ContentOutageIT {
  private static TestCluster cluster;
  private static JavaDriver root;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster("--set=namenode.outcome.retention=10s", "--set=client.deadline=10s");
    root = new JavaDriver(cluster.getOperatorConfig());
  }

  @AfterAll
  static void stopCluster() {
    root.close();
    cluster.stopProcesses();
  }

  @Test
  void reportsTrueOutcomesAfterOutage() throws Exception {
    try (JavaDriver writer = connectUser("alice", "client.deadline=2s")) {
      OpenFile renamed = createWithRecord(writer, "/renamed");
      OpenFile consumed = createWithRecord(writer, "/consumed");
      OpenFile incomplete = createWithRecord(writer, "/incomplete");
      root.client.rename("/renamed", "/rotated");
      signalStore("STOP");
      try {
        assertThatThrownBy(consumed::publish).isInstanceOf(OutcomeUnknownException.class);
        assertThatThrownBy(renamed::publish).isInstanceOf(SpateException.class);
        assertThatThrownBy(incomplete::publish).isInstanceOf(SpateException.class);
        assertThatThrownBy(() -> incomplete.append(UTF_8.encode("B")))
            .isInstanceOf(SpateException.class);
        assertThatThrownBy(renamed::publish).isInstanceOf(SpateException.class);
      } finally {
        signalStore("CONT");
      }
      retryUntilSuccess(() -> incomplete.append(UTF_8.encode("C")));
      long consumedBytes = root.client.delete("/consumed").getSize();

      SoftAssertions softly = new SoftAssertions();
      softly
          .assertThat(catchThrowable(incomplete::close))
          .hasMessageContaining("an earlier write failed");
      softly
          .assertThat(
              consumedBytes > 0
                  && catchThrowable(consumed::publish) instanceof OperationFailedException)
          .as("a publication that took effect is reported as failed")
          .isFalse();
      softly.assertThatCode(() -> retryUntilSuccess(renamed::publish)).doesNotThrowAnyException();
      softly.assertThat(root.readFile("/rotated")).isEqualTo("A".getBytes(UTF_8));
      softly.assertAll();
    }
  }

  @Test
  void completesRepeatableUploadThatOutlastsRetryHistory() throws Exception {
    long micros = root.client.mkdir("/uploads").getCtimeMicros();
    SpatePath path = SpatePath.parse("/uploads/f");
    ClientRequest.Builder create = Requests.create(path, 0644, true);
    Upload upload = new Upload(root.contents.withRequestIds(1, micros), create.clone());
    ClientRequest.Builder probe = Requests.create(path.getParent().resolve("probe"), 0644, true);
    while (catchThrowable(
            () -> root.contents.withRequestIds(2, micros).executeMutation(probe.clone()))
        == null) {
      root.client.execute(probe);
      Thread.sleep(100);
    }
    upload.complete(new ByteArrayInputStream(new byte[] {1}));
    assertThatThrownBy(() -> new Upload(root.contents.withRequestIds(1, micros), create))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(root.readFile(path.toString())).containsExactly(1);
  }

  /** Neither the refused renewals nor the time between two passes may end the registration. */
  @Test
  void keepsWriterThatCouldNotRenewWithItsToken() throws Exception {
    Duration leaseTimeout = Duration.ofSeconds(4);
    try (JavaDriver writer = connectUser("bob", "content.lease.timeout=1s");
        OpenFile file = createWithRecord(writer, "/renewed")) {
      GarbageCollector collector =
          new GarbageCollector(
              root.client, root.contents.getBlobStore(), Duration.ZERO, leaseTimeout);
      collector.collectPartition(0);
      revokeToken(writer);
      Thread.sleep(leaseTimeout.toMillis());
      collector.collectPartition(0);
      replaceToken("bob");
      waitForTokenValidity(writer, true);
      // Longer than leaseTimeout, so the writer survives only if its renewals resume.
      for (int pass = 0; pass < 10; pass++) {
        Thread.sleep(500);
        collector.collectPartition(0);
      }
      file.publish();
    }
    assertThat(root.readFile("/renewed")).isEqualTo("A".getBytes(UTF_8));
  }

  /** Under a caller's id, a refused token is an unknown outcome of a request that never ran. */
  @Test
  void neverPublishesDiscardedEdit() throws Exception {
    long micros = root.client.create("/discarded", 0666, false).getCtimeMicros();
    try (JavaDriver writer = new JavaDriver(cluster.getUserConfig("carol"));
        OpenFile file = writer.contents.withRequestIds(3, micros).openForWrite("/discarded")) {
      file.append(UTF_8.encode("A"));
      revokeToken(writer);
      assertThatThrownBy(file::publish).isInstanceOf(OutcomeUnknownException.class);
      file.discardPendingEdit();
      replaceToken("carol");
      waitForTokenValidity(writer, true);
      file.renewWriter();
    }
    assertThat(root.getSize("/discarded")).isZero();
  }

  /** Listings recover from the errors of their entries' times and of their links' targets. */
  @Test
  void recoversFromDeniedEntryButNotFromRefusedToken() throws Exception {
    root.client.mkdir("/private", 0700);
    try (JavaDriver user = new JavaDriver(cluster.getUserConfig("dave"))) {
      ThrowingCallable recovery =
          () ->
              Futures.join(
                  Futures.recover(
                      user.client.getAsyncClient().stat("/private/f"),
                      failure ->
                          CompletableFuture.completedFuture(Attributes.getDefaultInstance())));
      assertThatCode(recovery).doesNotThrowAnyException();
      revokeToken(user);
      assertThatThrownBy(recovery).isInstanceOf(OperationFailedException.class);
    }
  }

  private static void revokeToken(JavaDriver user) throws Exception {
    Path tokenFile =
        cluster.getOperatorConfig().resolveSibling(user.client.getPrincipal().user() + ".token");
    TestCluster.runSpate(cluster.getOperatorConfig(), "token", "revoke", tokenFile.toString());
    waitForTokenValidity(user, false);
  }

  private static void waitForTokenValidity(JavaDriver user, boolean expected)
      throws InterruptedException {
    while ((catchThrowable(() -> user.client.stat("/")) == null) != expected) {
      Thread.sleep(100);
    }
  }

  private static void replaceToken(String user) throws IOException {
    Path tokenFile = Settings.load(cluster.getUserConfig(user)).getPath(Setting.TOKEN_FILE);
    Path newFile = tokenFile.resolveSibling("new.token");
    ClusterSecret.read(Settings.load(cluster.getOperatorConfig()).getPath(Setting.SECRET_FILE))
        .issueToken(user, List.of(user, "lab"), false, Duration.ofDays(1))
        .write(newFile);
    Files.move(newFile, tokenFile, StandardCopyOption.ATOMIC_MOVE);
  }

  private static JavaDriver connectUser(String user, String setting) throws IOException {
    Path config = cluster.getUserConfig(user);
    String key = setting.substring(0, setting.indexOf('='));
    return new JavaDriver(
        Files.writeString(
            config,
            Files.readString(config).replaceAll("(?m)^" + key + "=.*\n", "") + setting + "\n"));
  }

  private static OpenFile createWithRecord(JavaDriver writer, String path) throws IOException {
    AtomicReference<OpenFile> file = new AtomicReference<>();
    retryUntilSuccess(() -> file.set(writer.contents.create(path, 0644, true)));
    file.get().append(UTF_8.encode("A"));
    return file.get();
  }

  /** A short deadline can also pass without an outage. A final error is not retried. */
  private static void retryUntilSuccess(ThrowingCallable operation) {
    for (Throwable failure; (failure = catchThrowable(operation)) != null; ) {
      assertThat(failure).isInstanceOfAny(OutcomeUnknownException.class, RetryableException.class);
      assertThat(Thread.interrupted()).isFalse();
    }
  }

  /** Signals two of the three store nodes. */
  private static void signalStore(String signal) throws IOException {
    for (int index = 0; index < 2; index++) {
      Path record = cluster.getOperatorConfig().resolveSibling("run/store-" + index + ".process");
      TestCluster.runCommand(
          "sh", "-c", "kill -" + signal + " $0", Files.readAllLines(record).get(0));
    }
  }
}
