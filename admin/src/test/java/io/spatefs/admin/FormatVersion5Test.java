package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.admin.backup.RestoreCommand;
import io.spatefs.admin.fsck.FsckCommand;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.TrashRow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every later version must open these data directories and restore this backup, so never regenerate
 * them. They have inline and external blobs, a split directory, hard links and a trash. The first
 * generation precedes the delete of a tree with a hard link, and the replacement of a file.
 */
class FormatVersion5Test {
  private static final Path FIXTURE = Path.of("src/test/resources/format-version-5.zip");

  /** A data directory records the addresses of all nodes. */
  private static final List<String> ADDRESSES =
      List.of("127.0.0.1:61000", "127.0.0.1:61001", "127.0.0.1:61002");

  @TempDir private Path directory;

  @BeforeEach
  void extractFixture() throws IOException {
    TestStore.extractZip(FIXTURE, directory);
  }

  @Test
  void opensDataDirectories() throws Exception {
    assertThat(directory.resolve("store-0/FORMAT")).hasContent("spate-store 5");
    try (var _ = TestStore.lockFixturePorts();
        TestStore store = new TestStore(directory, ADDRESSES)) {
      assertNamespace(store);
      assertTrash(store);
    }
  }

  @Test
  void restoresLatestGeneration() throws Exception {
    try (TestStore store = new TestStore(directory.resolve("restored"))) {
      store.runCommand(new RestoreCommand(), "--no-secret", directory.resolve("backup"));
      assertNamespace(store);
      assertTrash(store);
    }
  }

  @Test
  void restoresFirstGeneration() throws Exception {
    try (TestStore store = new TestStore(directory.resolve("restored"))) {
      store.runCommand(
          new RestoreCommand(), "--no-secret", "--generation=1", directory.resolve("backup"));
      assertThat(store.runCommand(new FsckCommand(), "--checksums")).endsWith("fsck: clean\n");
      assertThat(store.readNamespace().get("/deleted/link")).returns(3, EntryRow::getLinkCount);
      assertThat(store.readFile("/deleted/file")).isEqualTo("garbage\n");
      assertThat(store.readFile("/runs/latest")).isEqualTo("replaced\n");
      assertThat(readTrash(store)).isEmpty();
    }
  }

  private static void assertNamespace(TestStore store) throws Exception {
    assertThat(store.runCommand(new FsckCommand(), "--checksums"))
        .containsPattern("directories +7\nfiles and links +406\n")
        .doesNotContain("unreadable in trash")
        .endsWith("fsck: clean\n");
    Map<String, EntryRow> entries = store.readNamespace();
    assertThat(entries).doesNotContainKeys("/deleted", "/runs/old", "/runs/next");
    assertThat(entries.get("/split")).matches(Fragments::isSplit);
    assertThat(IntStream.range(0, 400)).allMatch(index -> entries.containsKey("/split/" + index));
    assertThat(entries.get("/links/file"))
        .isEqualTo(entries.get("/archive/moved/nested/file"))
        .returns(2, EntryRow::getLinkCount)
        .returns(1, EntryRow::getTrashedLinkCount);
    assertThat(entries.get("/links/symbolic"))
        .returns("../archive/moved", EntryRow::getSymlinkTarget);
    assertThat(entries.get("/runs"))
        .returns((int) Duration.ofDays(7).toSeconds(), EntryRow::getTrashRetentionSeconds);
    assertThat(entries.get("/runs/latest"))
        .returns(0640, EntryRow::getMode)
        .matches(file -> file.getContent().getExtents(0).hasInlinePage());
    assertThat(entries.get("/runs/large"))
        .returns("sequencer", file -> file.getXattrs(0).getValue().toStringUtf8());
    assertThat(store.findBlob("/runs/large")).exists();
    assertThat(store.readFile("/runs/large")).isEqualTo("large\n".repeat(1000));
    assertThat(store.readFile("/links/file")).isEqualTo("linked\n");
    assertThat(store.readFile("/runs/latest")).isEqualTo("latest\n");
    assertThat(store.readFile("/split/file")).isEqualTo("split\n");
  }

  private static void assertTrash(TestStore store) throws IOException {
    Map<String, EntryRow> trash = readTrash(store);
    assertThat(trash).containsOnlyKeys("deleted", "file", "large", "link", "latest");
    assertThat(store.readFile(trash.get("file"))).isEqualTo("garbage\n");
    assertThat(store.readFile(trash.get("large"))).isEqualTo("trash\n".repeat(1000));
    assertThat(store.readFile(trash.get("latest"))).isEqualTo("replaced\n");
  }

  /** Returns the entries in the trash by name. */
  private static Map<String, EntryRow> readTrash(TestStore store) {
    Map<String, EntryRow> entries = new ConcurrentHashMap<>();
    store
        .readRows()
        .scanAllPartitions(
            1,
            KeyRange.ofTag(RecordKeys.TRASH_ROW_TAG),
            (_, key, value) ->
                entries.put(
                    RecordKeys.decodeTrashName(key).toStringUtf8(),
                    Messages.parse(TrashRow.parser(), value).getEntry()));
    return entries;
  }
}
