package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.spatefs.admin.backup.RestoreCommand;
import io.spatefs.admin.fsck.FsckCommand;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.store.StoreAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every later version must open these data directories and restore this backup, so never regenerate
 * them. They have snapshots, a split directory, a hard link, and a renamed file whose writer died.
 */
class FormatVersion3Test {
  private static final Path FIXTURE = Path.of("src/test/resources/format-version-3.zip");

  /** A data directory records the addresses of all nodes. */
  private static final List<String> ADDRESSES =
      List.of("127.0.0.1:8700", "127.0.0.1:8701", "127.0.0.1:8702");

  @TempDir private Path directory;

  @BeforeEach
  void extractFixture() throws IOException {
    TestStore.extractZip(FIXTURE, directory);
  }

  @Test
  void opensDataDirectoriesAndTheirUpgradedForm() throws Exception {
    assertThat(directory.resolve("store-0/FORMAT")).hasContent("spate-store 3");
    for (int startCount = 0; startCount < 2; startCount++) {
      Files.deleteIfExists(directory.resolve("secret"));
      try (var _ = TestStore.lockFixturePorts();
          TestStore store = new TestStore(directory, ADDRESSES)) {
        assertNamespace(store);
      }
    }
  }

  @Test
  void detectsTruncatedRocksManifestWithoutAChecksum() throws Exception {
    for (Path file :
        MoreFiles.listFiles(directory.resolve("store-0/shard-0/snapshot/snapshot_625"))) {
      if (file.getFileName().toString().startsWith("MANIFEST")) {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
      }
    }
    try (var _ = TestStore.lockFixturePorts();
        TestStore store = new TestStore(directory, ADDRESSES);
        StoreAdmin admin = new StoreAdmin(store.loadSettings())) {
      assertThat(
              admin
                  .waitUntil(status -> status.nodes().size() == 3, Duration.ofMinutes(1))
                  .describeProblems())
          .anyMatch(problem -> problem.contains("snapshot_625") && problem.contains("MANIFEST"));
    }
  }

  @Test
  void restoresBackup() throws Exception {
    try (TestStore store = new TestStore(directory.resolve("restored"))) {
      store.runCommand(new RestoreCommand(), "--no-secret", directory.resolve("backup"));
      assertNamespace(store);
    }
  }

  private static void assertNamespace(TestStore store) throws Exception {
    assertThat(store.runCommand(new FsckCommand(), "--checksums"))
        .containsPattern("files and links +404\n")
        .endsWith("fsck: clean\n");
    Map<String, EntryRow> entries = store.readNamespace();
    assertThat(entries.get("/split")).matches(Fragments::isSplit);
    assertThat(IntStream.range(0, 400)).allMatch(index -> entries.containsKey("/split/" + index));
    assertThat(entries.get("/links/file"))
        .isEqualTo(entries.get("/runs/file"))
        .returns(2, EntryRow::getLinkCount);
    assertThat(entries.get("/links/symbolic").getType()).isEqualTo(EntryType.SYMLINK);
    assertThat(entries.get("/links/open").getContent().getWritersList()).hasSize(1);
    assertThat(store.readFile("/runs/file")).isEqualTo("linked\n");
    assertThat(store.readFile("/links/open")).isEqualTo("published\n");
  }
}
