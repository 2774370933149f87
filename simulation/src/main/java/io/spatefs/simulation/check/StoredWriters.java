package io.spatefs.simulation.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.WriterGroup;
import io.spatefs.store.InMemoryStore;
import java.util.HashSet;
import java.util.Set;

/** Checks that the rows of writers, the counts in their files and the forwarding records agree. */
final class StoredWriters {
  private record GroupKey(long fileId, int partition) {}

  private final Set<Long> fileIds = new HashSet<>();
  private final Multiset<GroupKey> countedWriters = HashMultiset.create();
  private final Multiset<GroupKey> storedWriters = HashMultiset.create();
  private final Set<GroupKey> forwardingRecords = new HashSet<>();

  private StoredWriters() {}

  /** {@code store} must have no intent. */
  static void checkRows(InMemoryStore store, int partitionCount) {
    StoredWriters writers = new StoredWriters();
    for (int partition = 0; partition < partitionCount; partition++) {
      for (var row : store.copyRows(partition, Table.NAMESPACE).entrySet()) {
        if (row.getKey().byteAt(0) == RecordKeys.ENTRY_TAG) {
          writers.addEntry(
              partition,
              RecordKeys.decodeName(row.getKey()),
              Messages.parse(EntryRow.parser(), row.getValue()));
        }
      }
    }
    writers.compareRows();
  }

  private void addEntry(int partition, byte[] name, EntryRow entry) {
    SessionRow row = entry.getSessionRow();
    if (row.hasWriter()) {
      storedWriters.add(new GroupKey(row.getWriter().getFileId(), partition));
    } else if (row.hasForwarding()) {
      forwardingRecords.add(new GroupKey(SessionKeys.decodeId(name), partition));
    }
    fileIds.add(entry.getId());
    for (WriterGroup group : entry.getContent().getWriterGroupsList()) {
      countedWriters.add(new GroupKey(entry.getId(), group.getPartition()), group.getWriterCount());
    }
  }

  private void compareRows() {
    if (!storedWriters.containsAll(forwardingRecords)
        || !countedWriters.equals(
            Multisets.filter(storedWriters, key -> fileIds.contains(key.fileId)))) {
      throw new AssertionError(
          "wrong writers: rows %s, counts %s, forwarding records %s"
              .formatted(storedWriters, countedWriters, forwardingRecords));
    }
  }
}
