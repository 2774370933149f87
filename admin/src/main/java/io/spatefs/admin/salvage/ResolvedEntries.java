package io.spatefs.admin.salvage;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.spatefs.admin.content.StoredEntry;
import io.spatefs.admin.storage.Intents;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ImportPlan;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.PreparedWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The entries that namenodes will have once they have resolved all intents. Omits malformed rows.
 */
final class ResolvedEntries {
  /** The partition and key of an entry. */
  record Location(int partition, ByteString key) {
    long getDirectoryId() {
      return RecordKeys.decodeDirectoryId(key);
    }
  }

  private final NamespaceRows rows;
  private final int threadCount;

  /** By the entries that they write. */
  private final Map<Location, Intent> decidedIntents = new HashMap<>();

  /** The creation times in reclamation records, by directory id. */
  private final SetMultimap<Long, Long> reclamations = HashMultimap.create();

  private final List<ImportPlan> unpublishedImports = new ArrayList<>();

  ResolvedEntries(NamespaceRows rows, int threadCount) {
    this.rows = rows;
    this.threadCount = threadCount;
    Set<Decision> decisions = new HashSet<>();
    scanRecords(
        RecordKeys.IMPORT_PLAN_TAG,
        ImportPlan.parser(),
        (_, plan) -> {
          if (!plan.getPublished()) {
            unpublishedImports.add(plan);
          }
        });
    Map<Decision, Intent> intents = new HashMap<>();
    scanRecords(
        RecordKeys.PENDING_TAG,
        PendingRecord.parser(),
        (partition, record) -> {
          if (record.hasDecision()) {
            decisions.add(record.getDecision().toBuilder().clearTimeMicros().build());
          } else if (record.hasIntent()) {
            intents.put(Intents.getDecision(partition, record.getIntent()), record.getIntent());
          } else {
            addReclamation(record);
          }
        });
    intents.keySet().retainAll(decisions);
    intents.forEach(
        (decision, intent) -> {
          intent.getWrites().getRecordsList().forEach(this::addReclamation);
          for (Intent write : Intents.splitByEntry(intent)) {
            decidedIntents.put(
                new Location(decision.getDestinationPartition(), encodeKey(write)), intent);
          }
        });
  }

  private void addReclamation(PendingRecord record) {
    if (record.hasReclamation()) {
      reclamations.put(
          record.getReclamation().getDirectoryId(),
          record.getReclamation().getCreationTimeMicros());
    }
  }

  /** Calls {@code visitor} on one thread at a time. */
  private <T> void scanRecords(byte tag, Parser<T> parser, BiConsumer<Integer, T> visitor) {
    TaskForker.runRange(
        threadCount,
        0,
        rows.getPartitionCount(),
        partition ->
            rows.scanRows(
                partition,
                KeyRange.ofTag(tag),
                (_, value) -> {
                  try {
                    T record = parser.parseFrom(value);
                    synchronized (this) {
                      visitor.accept(partition, record);
                    }
                  } catch (InvalidProtocolBufferException _) {
                    // fsck reports the row.
                  }
                }));
  }

  /** Returns whether the directory {@code id} has a reclamation record. */
  boolean isBeingReclaimed(long id) {
    return reclamations.containsKey(id);
  }

  /** Also compares the creation time, because a salvage of an earlier version reused ids. */
  boolean isBeingReclaimed(EntryRow entry) {
    return entry.getType() == EntryType.DIRECTORY
        && reclamations.containsEntry(entry.getId(), entry.getCreationTimeMicros());
  }

  List<ImportPlan> getUnpublishedImports() {
    return unpublishedImports;
  }

  /** Calls {@code visitor} on several threads. */
  void scanEntries(BiConsumer<Location, EntryRow> visitor) {
    TaskForker.runRange(
        threadCount,
        0,
        rows.getPartitionCount(),
        partition ->
            rows.scanRows(
                partition,
                KeyRange.ofTag(RecordKeys.ENTRY_TAG),
                (key, value) -> {
                  Location location = new Location(partition, key);
                  if (!decidedIntents.containsKey(location)) {
                    StoredEntry.decodeRow(key, value)
                        .forEach(entry -> visitor.accept(location, entry.attributes()));
                  }
                }));
    decidedIntents.forEach(
        (location, intent) -> {
          for (Intent write : Intents.splitByEntry(intent)) {
            if (write.hasAttributes() && encodeKey(write).equals(location.key())) {
              visitor.accept(location, write.getAttributes());
            }
          }
        });
  }

  /**
   * Returns the rows, by partition and key, that give entries their {@code values}. An empty value
   * is a removal. An entry of a decided intent changes in the intent, which overwrites its row.
   */
  Map<Integer, Map<ByteString, ByteString>> encodeWrites(Map<Location, ByteString> values) {
    Map<Integer, Map<ByteString, ByteString>> writes = new TreeMap<>();
    values.forEach(
        (location, value) -> {
          Map<ByteString, ByteString> partitionWrites =
              writes.computeIfAbsent(
                  location.partition(),
                  _ -> new TreeMap<>(ByteString.unsignedLexicographicalComparator()));
          Intent intent = decidedIntents.get(location);
          if (intent == null) {
            partitionWrites.put(location.key(), value);
          } else {
            PendingRecord record = rewriteIntent(location.partition(), intent, values);
            partitionWrites.put(RecordKeys.encodePendingKey(record), record.toByteString());
          }
        });
    return writes;
  }

  private static PendingRecord rewriteIntent(
      int partition, Intent intent, Map<Location, ByteString> values) {
    PreparedWrites.Builder writes = intent.getWrites().toBuilder().clearEntries();
    for (Intent write : Intents.splitByEntry(intent)) {
      writes
          .addEntriesBuilder()
          .setDirectoryId(write.getDirectoryId())
          .setName(write.getName())
          .setValue(
              values.getOrDefault(
                  new Location(partition, encodeKey(write)), write.getAttributes().toByteString()));
    }
    return PendingRecord.newBuilder().setIntent(intent.toBuilder().setWrites(writes)).build();
  }

  private static ByteString encodeKey(Intent write) {
    return RecordKeys.encodeEntryKey(write.getDirectoryId(), write.getName().toByteArray());
  }
}
