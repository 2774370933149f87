package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Parser;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockRow;
import io.spatefs.protocol.wire.PendingRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every later version must open these data directories, so never regenerate them. Their namenode
 * was killed while it moved the files of /source to /target.
 */
class StoreFormat2Test {
  private static final Path FIXTURE = Path.of("src/test/resources/store-format-2.zip");

  /** A data directory records the addresses of all nodes. */
  private static final List<String> ADDRESSES =
      List.of("127.0.0.1:11900", "127.0.0.1:11901", "127.0.0.1:11902");

  @Test
  void opensDataDirectories(@TempDir Path directory) throws IOException {
    TestStore.extractZip(FIXTURE, directory);
    assertThat(directory.resolve("store-0/FORMAT")).hasContent("spate-store 2");
    try (var _ = TestStore.lockFixturePorts();
        TestStore store = new TestStore(directory, ADDRESSES)) {
      Map<String, EntryRow> entries = store.readNamespace();
      EntryRow file = entries.get("/runs/file");
      assertThat(entries.get("/links/file")).isEqualTo(file).returns(2, EntryRow::getLinkCount);
      assertThat(file.getXattrsList())
          .map(xattr -> xattr.getName() + "=" + xattr.getValue().toStringUtf8())
          .containsExactly("user.sample=NA12878");
      assertThat(entries.get("/runs/pipe").getType()).isEqualTo(EntryType.FIFO);
      assertLockAndSession(store.readRows());
      assertIntents(store.readRows(), entries);
    }
  }

  private static void assertLockAndSession(NamespaceRows rows) {
    var range =
        new KeyRange(
            RecordKeys.encodeEntryKey(FileLocks.LOCK_DIRECTORY_ID, new byte[0]),
            RecordKeys.encodeEntryKey(FileLocks.LOCK_DIRECTORY_ID + 1, new byte[0]));
    assertThat(scanPartitions(rows, range, EntryRow.parser()))
        .map(EntryRow::getLockRow)
        .hasSize(2)
        .anyMatch(LockRow::hasRenewalMicros)
        .flatMap(LockRow::getLocksList)
        .singleElement()
        .extracting(FileLock::getMode, FileLock::getStart, FileLock::getEnd)
        .containsExactly(FileLock.Mode.SHARED, 10L, 19L);
  }

  private static void assertIntents(NamespaceRows rows, Map<String, EntryRow> entries) {
    var range = new KeyRange(RecordKeys.PENDING_START, RecordKeys.PENDING_END);
    assertThat(scanPartitions(rows, range, PendingRecord.parser()))
        .filteredOn(PendingRecord::hasIntent)
        .flatMap(record -> record.getIntent().getWrites().getEntriesList())
        .allMatch(write -> write.getDirectoryId() == entries.get("/target").getId())
        .allMatch(
            write ->
                Messages.parse(EntryRow.parser(), write.getValue()).getType() == EntryType.FILE)
        .map(write -> write.getName().toStringUtf8())
        .containsExactlyInAnyOrder("60", "61", "62", "63", "64");
  }

  private static <T> List<T> scanPartitions(NamespaceRows rows, KeyRange range, Parser<T> parser) {
    List<T> values = new ArrayList<>();
    for (int partition = 0; partition < TestStore.PARTITION_COUNT; partition++) {
      rows.scanRows(partition, range, (_, value) -> values.add(Messages.parse(parser, value)));
    }
    return values;
  }
}
