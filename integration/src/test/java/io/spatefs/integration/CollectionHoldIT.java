package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.spatefs.admin.backup.BackupCommand;
import io.spatefs.admin.content.CollectionHold;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.LiveRows;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.GarbageCollector;
import io.spatefs.client.content.OpenFile;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.CollectionHoldRow;
import io.spatefs.store.CollectionHoldKeys;
import io.spatefs.store.StoreAdmin;
import io.spatefs.testing.ExpectedFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A holder renews once a minute here, so during one test it stands for a paused or killed one. */
@Tag(FreshCluster.TAG)
class CollectionHoldIT {
  private static final int PARTITION_COUNT = 16;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private static LocalCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        FreshCluster.start(
            "collection-hold",
            new ClusterOptions().setInstanceCount(1).set(Setting.PARTITION_COUNT, PARTITION_COUNT));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createFile() throws IOException {
    writeFile("/file");
  }

  @AfterEach
  void collectRemainingGarbage() throws IOException {
    collectGarbage(LONG_TIMEOUT);
  }

  @Test
  void backupThroughAnotherPathKeepsItsBlobs() throws Exception {
    Path view = Files.createDirectory(directory.resolve("view"));
    for (Path entry : MoreFiles.listFiles(getContentDirectory())) {
      Files.createSymbolicLink(view.resolve(entry.getFileName()), entry);
    }
    int exitStatus = backUpAndDeleteFile(view, () -> collectGarbage(LONG_TIMEOUT));
    assertThat(exitStatus).isZero();
    assertThat(collectGarbage(LONG_TIMEOUT)).isOne();
  }

  @Test
  void backupWhoseHoldHasExpiredWritesNoManifest() {
    assertThatThrownBy(
            () ->
                backUpAndDeleteFile(
                    getContentDirectory(),
                    () -> {
                      assertThat(collectGarbage(LONG_TIMEOUT)).isZero();
                      return assertThat(collectGarbage(Duration.ZERO)).isOne();
                    }))
        .hasMessageContaining("the hold on the collector has ended");
    assertThat(directory.resolve("backup/generation-000001")).isDirectory();
    assertThat(directory.resolve("backup/generation-000001/manifest.json")).doesNotExist();
  }

  @Test
  void holdExpiresOnlyWithoutARenewal() throws IOException {
    try (StoreAdmin store = new StoreAdmin(cluster.loadSettings());
        CollectionHold hold = CollectionHold.acquire(store, cluster.loadSettings())) {
      deleteFile("/file");
      for (int pass = 0; pass < 3; pass++) {
        hold.requireHeld();
        assertThat(collectGarbage(Duration.ZERO)).isZero();
      }
      assertThat(collectGarbage(Duration.ZERO)).isOne();
      assertThatThrownBy(hold::requireHeld).hasMessageContaining("has ended");
    }
  }

  @Test
  void holderRenewsInTheBackground() {
    deleteFile("/file");
    Settings settings = cluster.loadSettings().with(Setting.CONTENT_LEASE_TIMEOUT, "1s");
    try (StoreAdmin store = new StoreAdmin(settings);
        CollectionHold _ = CollectionHold.acquire(store, settings)) {
      long firstCount = readRenewalCount(store);
      await().atMost(Duration.ofMinutes(1)).until(() -> readRenewalCount(store) > firstCount + 2);
    }
  }

  @Test
  void collectsFileCreatedAfterBackupStarted() throws IOException {
    int exitStatus =
        backUpAndDeleteFile(
            getContentDirectory(),
            () -> {
              writeFile("/later");
              deleteFile("/later");
              return assertThat(collectGarbage(LONG_TIMEOUT)).isOne();
            });
    assertThat(exitStatus).isZero();
    assertThat(collectGarbage(LONG_TIMEOUT)).isOne();
  }

  @Test
  void collectsFileDeletedBeforeBackupStarted() throws IOException {
    // A file in the trash is part of the backup, so this one must be garbage at the cut.
    Cli.runInProcess(cluster, "fs", "mkdir", "/scratch").requireOutput();
    Cli.runInProcess(cluster, "trash", "set", "/scratch", "--retention=none").requireOutput();
    writeFile("/scratch/earlier");
    deleteFile("/scratch/earlier");

    int exitStatus =
        backUpAndDeleteFile(
            getContentDirectory(), () -> assertThat(collectGarbage(LONG_TIMEOUT)).isOne());

    assertThat(exitStatus).isZero();
    assertThat(collectGarbage(LONG_TIMEOUT)).isOne();
  }

  @Test
  void keepsFileThatWasInTheTrashWhenBackupStarted() throws IOException {
    writeFile("/earlier");
    deleteFile("/earlier");

    int exitStatus =
        backUpAndDeleteFile(
            getContentDirectory(), () -> assertThat(collectGarbage(LONG_TIMEOUT)).isZero());

    assertThat(exitStatus).isZero();
    assertThat(collectGarbage(LONG_TIMEOUT)).isEqualTo(2);
  }

  @Test
  void holdOutlastsTheLeaseTimeoutBetweenTwoShares() throws IOException {
    String backup = directory.resolve("backup").toString();
    Cli.runInProcess(cluster, "backup", "--shard=0/2", backup).requireOutput();
    deleteFile("/file");

    for (int pass = 0; pass < 3; pass++) {
      assertThat(collectGarbage(Duration.ZERO)).isZero();
    }

    assertThat(Cli.runInProcess(cluster, "backup", "--shard=1/2", backup).requireOutput())
        .contains("is complete");
    assertThat(collectGarbage(LONG_TIMEOUT)).isOne();
  }

  @Test
  @ExpectedFailure("a garbage record does not say whether its blobs are newer than a backup's cut")
  void collectsBlobWrittenToAnOlderFileAfterBackupStarted() throws IOException {
    Cli.runInProcess(cluster, "fs", "touch", "/empty").requireOutput();
    backUpAndDeleteFile(
        getContentDirectory(),
        () -> {
          try (SpateClient client = SpateClient.connect(cluster.loadSettings());
              FileContents contents = new FileContents(client, cluster.loadSettings());
              OpenFile file = contents.openForWrite("/empty")) {
            file.append(StandardCharsets.UTF_8.encode(BlobFiles.TEXT));
          }
          deleteFile("/empty");
          return assertThat(collectGarbage(LONG_TIMEOUT)).isOne();
        });
  }

  /** The collector pauses between its reading of the holds and its first deletion. */
  @Test
  void pausedCollectorDeletesNoBlobOfALaterHold() throws Exception {
    writeFile("/earlier");
    deleteFile("/earlier");
    var pausedStore = new PausedBlobStore(new DirectoryBlobStore(getContentDirectory()));
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<Long> deletedCount = executor.submit(() -> collectGarbage(pausedStore, LONG_TIMEOUT));
      try {
        pausedStore.paused.await();
        int exitStatus =
            backUpAndDeleteFile(
                getContentDirectory(),
                () -> {
                  pausedStore.resumed.countDown();
                  return assertThat(deletedCount.get()).isOne();
                });
        assertThat(exitStatus).isZero();
      } finally {
        pausedStore.resumed.countDown();
      }
    }
    assertThat(collectGarbage(LONG_TIMEOUT)).isOne();
  }

  /** Deletes the file and calls {@code action} after the cut, before the first blob is copied. */
  private int backUpAndDeleteFile(Path contentDirectory, Callable<?> action) throws IOException {
    PrintWriter output =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void println(String line) {
            if (line.contains("rows copied")) {
              deleteFile("/file");
              assertThatCode(action::call).doesNotThrowAnyException();
            }
          }
        };
    BackupCommand command = new BackupCommand();
    new CommandLine(command)
        .setOut(output)
        .parseArgs(
            "--config=" + cluster.getClientConfig(),
            "--set=content.directory=" + contentDirectory,
            directory.resolve("backup").toString());
    return command.call();
  }

  /** Returns the highest renewal count of all holds, or 0. */
  private static long readRenewalCount(StoreAdmin store) {
    LongAccumulator maxCount = new LongAccumulator(Math::max, 0);
    new LiveRows(store)
        .scanRows(
            Partitioning.ROOT_PARTITION,
            new KeyRange(CollectionHoldKeys.encodeKey(0), CollectionHoldKeys.END_KEY),
            (_, value) ->
                maxCount.accumulate(
                    Messages.parse(CollectionHoldRow.parser(), value).getRenewalCount()));
    return maxCount.get();
  }

  private void writeFile(String path) {
    Cli.runInProcess(cluster, "fs", "put", BlobFiles.writeSource(directory), path).requireOutput();
  }

  private static void deleteFile(String path) {
    Cli.runInProcess(cluster, "fs", "rm", path).requireOutput();
  }

  private static Path getContentDirectory() {
    return cluster.loadSettings().getPath(Setting.CONTENT_DIRECTORY);
  }

  private static long collectGarbage(Duration leaseTimeout) throws IOException {
    return collectGarbage(new DirectoryBlobStore(getContentDirectory()), leaseTimeout);
  }

  /** Makes one pass, and returns the number of deleted blobs. */
  private static long collectGarbage(BlobStore store, Duration leaseTimeout) throws IOException {
    try (SpateClient client = SpateClient.connect(cluster.loadSettings())) {
      return new GarbageCollector(client, store, Duration.ZERO, leaseTimeout).collectAll();
    }
  }

  private static final class PausedBlobStore implements BlobStore {
    final CountDownLatch paused = new CountDownLatch(1);
    final CountDownLatch resumed = new CountDownLatch(1);
    private final BlobStore delegate;

    PausedBlobStore(BlobStore delegate) {
      this.delegate = delegate;
    }

    @Override
    public boolean deleteBlob(long fileId, ByteString key) throws IOException {
      paused.countDown();
      Uninterruptibles.awaitUninterruptibly(resumed);
      return delegate.deleteBlob(fileId, key);
    }

    @Override
    public WritableBlob createBlob(long fileId, ByteString key) throws IOException {
      return delegate.createBlob(fileId, key);
    }

    @Override
    public Blob openBlob(long fileId, ByteString key) throws IOException {
      return delegate.openBlob(fileId, key);
    }

    @Override
    public Capacity getCapacity() throws IOException {
      return delegate.getCapacity();
    }
  }
}
