package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.spatefs.admin.backup.BackupCommand;
import io.spatefs.admin.backup.RestoreCommand;
import io.spatefs.admin.backup.TestArchive;
import io.spatefs.admin.fsck.FsckCommand;
import io.spatefs.admin.importer.ImportCommand;
import io.spatefs.protocol.wire.EntryRow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source cluster has the same files twice: as blobs, and adopted. */
class BackupSharesTest {
  private static final int FILE_COUNT = 30;

  @TempDir Path directory = Path.of("");
  private Path tree;
  private Path backup;
  private TestStore source;

  @BeforeEach
  void importFiles() throws Exception {
    tree = Files.createDirectory(directory.resolve("tree"));
    backup = directory.resolve("backup");
    for (int index = 0; index < FILE_COUNT; index++) {
      Files.writeString(tree.resolve("f" + index), createText(index));
    }
    source = new TestStore(directory.resolve("source"));
    source.runCommand(new ImportCommand(), "--bulk", "--copy", "--tree", tree, "/copied");
    source.runCommand(new ImportCommand(), "--bulk", "--tree", tree, "/adopted");
  }

  @AfterEach
  void stopStore() {
    source.close();
  }

  @Test
  void neitherBackupNorRestoreIsCompleteWithoutAllShares() throws Exception {
    assertThat(runBackup("--shard=2/3")).endsWith("is incomplete until shares [0, 1] are done\n");
    assertThat(runBackup("--shard=2/3")).contains("joining", "\n0 new blobs copied");
    runBackup("--shard=0/3");
    assertThat(source.getBlobStore().readCollectionHolds().getIds()).hasSize(1);
    assertThatThrownBy(() -> runBackup("--shard=1/2")).hasMessageContaining("has '--shard I/3'");

    try (TestStore target = new TestStore(directory.resolve("target"))) {
      assertRestoreRefused(target, "--generation=1", "shares [1] of 3 are missing");
      assertRestoreRefused(target, "--verify-only", "shares [1] of 3 are missing");
      assertThat(runBackup("--shard=1/3")).endsWith("is complete, with all contents\n");
      assertThat(source.getBlobStore().readCollectionHolds().getIds()).isEmpty();
      assertThat(new TestArchive(backup).listCopies()).hasSize(2 * FILE_COUNT);
      MoreFiles.deleteRecursively(tree);

      assertThat(target.runCommand(new RestoreCommand(), "--shard=1/2", backup))
          .endsWith("the restore is incomplete until shares [0] are done\n");
      assertThat(target.runCommand(1, new FsckCommand())).contains("INCOMPLETE_RESTORE");
      assertRestoreRefused(target, "--shard=0/3", "but the other shares restore");
      assertThat(target.runCommand(new RestoreCommand(), "--shard=0/2", backup))
          .endsWith("is restored\n");
      assertRestoreRefused(target, "--shard=1/2", "already holds a cluster or a complete restore");
      assertRestored(target);
    }
  }

  @Test
  void concurrentSharesCompleteOnce() throws Exception {
    assertThat(runShares(source, BackupCommand::new)).containsOnlyOnce("is complete");
    try (TestStore target = new TestStore(directory.resolve("target"))) {
      assertThat(runShares(target, RestoreCommand::new)).containsOnlyOnce("is restored");
      assertRestored(target);
    }
  }

  @Test
  void wholeRestoreReplacesThePartialBlobsOfAShare() throws Exception {
    runBackup("--shard=0/1");
    try (TestStore target = new TestStore(directory.resolve("target"))) {
      target.runCommand(new RestoreCommand(), "--shard=0/2", backup);
      for (Path blob : TestStore.listBlobs(directory.resolve("target/content"))) {
        Files.delete(blob);
        Files.createFile(blob);
      }
      target.runCommand(new RestoreCommand(), backup);
      assertRestored(target);
    }
  }

  @Test
  void shareJoinsNoGenerationWhoseHoldHasExpired() throws Exception {
    runBackup("--shard=0/1");
    runBackup("--shard=0/2");
    assertRestoreRefused(source, "--verify-only", "pass --generation 1");
    source.runCommand(new RestoreCommand(), "--verify-only", "--generation=1", backup);
    for (long id : source.getBlobStore().readCollectionHolds().getIds()) {
      Files.setLastModifiedTime(
          directory.resolve("source/content/holds/" + id), FileTime.fromMillis(0));
    }
    assertThat(source.getBlobStore().readCollectionHolds().getIds()).isEmpty();

    assertThat(runBackup("--shard=1/2")).endsWith("is incomplete until shares [0] are done\n");
  }

  @Test
  void lastShareReportsTheUnreadableFilesOfOthers() throws Exception {
    runBackup("--shard=0/1");
    source.runCommand(new ImportCommand(), "--bulk", "--copy", "--tree", tree, "/later");
    Files.delete(source.findBlob("/later/f0"));
    EntryRow file = Objects.requireNonNull(source.readNamespace().get("/later/f0"));
    int keyPrefix = file.getContent().getExtents(0).getBlobKey().asReadOnlyByteBuffer().getInt();
    int share = Math.floorMod(keyPrefix, 4096) / 2048;

    for (int index : List.of(share, 1 - share)) {
      assertThat(
              source.runCommand(
                  1, new BackupCommand(), "--shard=" + index + "/2", "--keep=1", backup))
          .contains("/later/f0: ", "lacks the bytes of 1 files");
    }
    assertThat(source.runCommand(new RestoreCommand(), "--list", backup)).hasLineCount(2);
  }

  @Test
  void periodicVerificationRepairsEveryCopyWithinItsPeriod() throws Exception {
    runBackup("--shard=0/1");
    TestArchive archive = new TestArchive(backup);
    for (TestArchive.Copy copy : archive.listCopies()) {
      copy.flipFirstBit();
    }
    runBackup("--verify-every=2");
    assertThat(archive.listCopies()).hasSizeBetween(2 * FILE_COUNT + 1, 4 * FILE_COUNT - 1);
    runBackup("--verify-every=2");
    assertThat(source.runCommand(new RestoreCommand(), "--verify-only", "--generation=1", backup))
        .contains("is intact");
  }

  private String runBackup(String option) throws Exception {
    return source.runCommand(new BackupCommand(), option, backup);
  }

  private String runShares(TestStore store, Supplier<Callable<Integer>> command) throws Exception {
    List<Callable<String>> shares = new ArrayList<>();
    for (String share : List.of("0/3", "1/3", "2/3")) {
      shares.add(() -> store.runCommand(command.get(), "--shard", share, backup));
    }
    StringBuilder output = new StringBuilder();
    try (var executor = Executors.newCachedThreadPool()) {
      for (Future<String> result : executor.invokeAll(shares)) {
        output.append(result.get());
      }
    }
    return output.toString();
  }

  private void assertRestoreRefused(TestStore store, String option, String expectedMessage) {
    assertThatThrownBy(() -> store.runCommand(new RestoreCommand(), option, backup))
        .hasMessageContaining(expectedMessage);
  }

  private void assertRestored(TestStore target) throws Exception {
    assertThat(target.readFile("/copied/f7")).isEqualTo(createText(7));
    assertThat(target.readFile("/adopted/f8")).isEqualTo(createText(8));
    assertThat(target.runCommand(new FsckCommand(), "--checksums")).endsWith("fsck: clean\n");
    assertThat(target.assertClean().adoptedCount()).hasValue(0);
    assertThat(TestStore.listBlobs(directory.resolve("target/content"))).hasSize(2 * FILE_COUNT);
    assertThat(directory.resolve("target/content/restore-shares")).doesNotExist();
  }

  private static String createText(int index) {
    return ("file " + index).repeat(1000);
  }
}
