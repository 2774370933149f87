package io.spatefs.simulation.check;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.TrashRecord;
import io.spatefs.protocol.wire.TrashRow;
import io.spatefs.store.InMemoryStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that the trash will expire, is counted, and holds no live file. Needs no intents. */
public final class TrashChecker {
  private TrashChecker() {}

  /** Returns the rows by key. */
  public static Map<ByteString, TrashRow> readRows(InMemoryStore store, int partition) {
    Map<ByteString, TrashRow> rows = new LinkedHashMap<>();
    store
        .copyRows(partition, Table.NAMESPACE)
        .forEach(
            (key, value) -> {
              if (RecordKeys.isTrashKey(key)) {
                rows.put(key, Messages.parse(TrashRow.parser(), value));
              }
            });
    return rows;
  }

  public static void checkTrash(InMemoryStore store, int partitionCount) {
    List<EntryRow> entries = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      Map<ByteString, TrashRow> rows = readRows(store, partition);
      Set<ByteString> unlistedKeys = new HashSet<>(rows.keySet());
      store
          .copyRows(partition, Table.NAMESPACE)
          .forEach(
              (key, value) -> {
                if (key.byteAt(0) == RecordKeys.ENTRY_TAG) {
                  entries.add(Messages.parse(EntryRow.parser(), value));
                } else if (key.byteAt(0) == RecordKeys.TRASH_RECORD_TAG) {
                  TrashRecord record = Messages.parse(TrashRecord.parser(), value);
                  record.getKeysWithContentsList().forEach(unlistedKeys::remove);
                  record.getOtherKeysList().forEach(unlistedKeys::remove);
                }
              });
      if (!unlistedKeys.isEmpty()) {
        throw new AssertionError("trash rows that never expire: " + unlistedKeys);
      }
      List<EntryRow> trashed = rows.values().stream().map(TrashRow::getEntry).toList();
      long heldBytes = trashed.stream().mapToLong(TrashRows::countHeldBytes).sum();
      PartitionHeader header =
          Messages.parse(PartitionHeader.parser(), store.getState(partition).getHeader());
      if (heldBytes != header.getTrashBytes()) {
        throw new AssertionError(
            "partition %d has %d bytes in the trash, but its trash_bytes is %d"
                .formatted(partition, heldBytes, header.getTrashBytes()));
      }
      entries.addAll(trashed);
    }
    Set<Long> ids = new HashSet<>();
    for (EntryRow entry : entries) {
      if (!HardLinks.isLink(entry) && !entry.hasLockRow() && !ids.add(entry.getId())) {
        throw new AssertionError("id " + entry.getId() + " has two rows");
      }
    }
  }
}
