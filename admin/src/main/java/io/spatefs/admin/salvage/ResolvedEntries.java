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
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.ImportPlan;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.PreparedWrites;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.TrashRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The entries and garbage records that namenodes will have once they have resolved all intents.
 * Omits malformed rows.
 */
final class ResolvedEntries {
  /** The partition and key of an entry. */
  record Location(int partition, ByteString key) {
    long getDirectoryId() {
      return RecordKeys.decodeDirectoryId(key);
    }
  }

  /** {@code key} is that of the record's row, or of the intent that will append the record. */
  record QueuedGarbage(int partition, ByteString key, Garbage garbage) {}

  private record RecordKey(int partition, ByteString key) {}

  private final NamespaceRows rows;
  private final int threadCount;

  private final Map<RecordKey, Intent> decidedIntents = new HashMap<>();

  /** The entries that those intents write. */
  private final Set<Location> preparedLocations = new HashSet<>();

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
    scanRecords(
        RecordKeys.PENDING_TAG,
        PendingRecord.parser(),
        (key, record) -> {
          if (record.hasDecision()) {
            decisions.add(record.getDecision().toBuilder().clearTimeMicros().build());
          } else if (record.hasIntent()) {
            decidedIntents.put(key, record.getIntent());
          } else {
            addReclamation(record);
          }
        });
    decidedIntents
        .entrySet()
        .removeIf(
            intent ->
                !decisions.contains(
                    Intents.getDecision(intent.getKey().partition(), intent.getValue())));
    decidedIntents.forEach(
        (key, intent) -> {
          intent.getWrites().getRecordsList().forEach(this::addReclamation);
          for (Intent write : Intents.splitByEntry(intent)) {
            preparedLocations.add(getLocation(key, write));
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
  private <T> void scanRecords(byte tag, Parser<T> parser, BiConsumer<RecordKey, T> visitor) {
    rows.scanAllPartitions(
        threadCount,
        KeyRange.ofTag(tag),
        (partition, key, value) -> {
          try {
            T record = parser.parseFrom(value);
            synchronized (this) {
              visitor.accept(new RecordKey(partition, key), record);
            }
          } catch (InvalidProtocolBufferException _) {
            // fsck reports the row.
          }
        });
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
    rows.scanAllPartitions(
        threadCount,
        KeyRange.ofTag(RecordKeys.ENTRY_TAG),
        (partition, key, value) -> {
          Location location = new Location(partition, key);
          if (!preparedLocations.contains(location)) {
            StoredEntry.decodeRow(key, value)
                .forEach(entry -> visitor.accept(location, entry.attributes()));
          }
        });
    decidedIntents.forEach(
        (key, intent) -> {
          for (Intent write : Intents.splitByEntry(intent)) {
            if (write.hasAttributes()) {
              visitor.accept(getLocation(key, write), write.getAttributes());
            }
          }
        });
  }

  /** Calls {@code visitor}, on one thread at a time, with the entries in the trash but links. */
  void scanTrashedEntries(BiConsumer<Location, EntryRow> visitor) {
    Map<RecordKey, TrashRow> prepared = new HashMap<>();
    decidedIntents.forEach(
        (key, intent) ->
            intent.getWrites().getRowsList().stream()
                .filter(row -> row.getTable() == Table.NAMESPACE)
                .filter(row -> RecordKeys.isTrashKey(row.getKey()))
                .forEach(
                    row ->
                        prepared.put(
                            new RecordKey(key.partition(), row.getKey()),
                            Messages.parse(TrashRow.parser(), row.getValue()))));
    BiConsumer<RecordKey, TrashRow> rowVisitor =
        (key, row) -> {
          EntryRow entry = row.getEntry();
          if (row.hasEntry() && !HardLinks.isLink(entry)) {
            visitor.accept(new Location(key.partition(), key.key()), entry);
          }
        };
    scanRecords(
        RecordKeys.TRASH_ROW_TAG,
        TrashRow.parser(),
        (key, row) -> {
          if (!prepared.containsKey(key)) {
            rowVisitor.accept(key, row);
          }
        });
    prepared.forEach(rowVisitor);
  }

  List<QueuedGarbage> listGarbage() {
    List<QueuedGarbage> records = new ArrayList<>();
    BiConsumer<RecordKey, Garbage> collector =
        (key, garbage) -> records.add(new QueuedGarbage(key.partition(), key.key(), garbage));
    scanRecords(RecordKeys.GARBAGE_TAG, Garbage.parser(), collector);
    decidedIntents.forEach(
        (key, intent) -> {
          intent.getWrites().getGarbageList().forEach(garbage -> collector.accept(key, garbage));
          // An intent of release 0.1 has the file that it replaces, in place of its garbage.
          if (!intent.hasWrites() && intent.getReplaced().hasContent()) {
            collector.accept(
                key, Garbage.newBuilder().setFileId(intent.getReplaced().getId()).build());
          }
        });
    return records;
  }

  /**
   * Returns the rows, by partition and key, that give entries their {@code values}, and cancel
   * {@code usedGarbage}. An empty value is a removal. An entry of a decided intent changes in the
   * intent, which overwrites its row.
   */
  Map<Integer, Map<ByteString, ByteString>> encodeWrites(
      Map<Location, ByteString> values, Set<QueuedGarbage> usedGarbage) {
    Map<Integer, Map<ByteString, ByteString>> writes = new TreeMap<>();
    BiConsumer<RecordKey, ByteString> writer =
        (key, value) ->
            writes
                .computeIfAbsent(
                    key.partition(),
                    _ -> new TreeMap<>(ByteString.unsignedLexicographicalComparator()))
                .put(key.key(), value);
    values.forEach(
        (location, value) -> {
          if (!preparedLocations.contains(location)) {
            writer.accept(new RecordKey(location.partition(), location.key()), value);
          }
        });
    SetMultimap<RecordKey, Garbage> garbageByIntent = HashMultimap.create();
    for (QueuedGarbage queued : usedGarbage) {
      RecordKey key = new RecordKey(queued.partition(), queued.key());
      if (decidedIntents.containsKey(key)) {
        garbageByIntent.put(key, queued.garbage());
      } else {
        // The row stays, with a nonempty value, because a partition's indexes have no gaps.
        long timestampMicros = Math.max(1, queued.garbage().getTimestampMicros());
        writer.accept(
            key, Garbage.newBuilder().setTimestampMicros(timestampMicros).build().toByteString());
      }
    }
    decidedIntents.forEach(
        (key, intent) -> {
          if (garbageByIntent.containsKey(key)
              || intent.getWrites().getRowsList().stream()
                  .anyMatch(row -> values.containsKey(new Location(key.partition(), row.getKey())))
              || Intents.splitByEntry(intent).stream()
                  .anyMatch(write -> values.containsKey(getLocation(key, write)))) {
            writer.accept(
                key, rewriteIntent(key, intent, values, garbageByIntent.get(key)).toByteString());
          }
        });
    return writes;
  }

  private static PendingRecord rewriteIntent(
      RecordKey key, Intent intent, Map<Location, ByteString> values, Set<Garbage> usedGarbage) {
    PreparedWrites.Builder writes = intent.getWrites().toBuilder().clearEntries().clearGarbage();
    for (Intent write : Intents.splitByEntry(intent)) {
      writes
          .addEntriesBuilder()
          .setDirectoryId(write.getDirectoryId())
          .setName(write.getName())
          .setValue(
              values.getOrDefault(getLocation(key, write), write.getAttributes().toByteString()));
    }
    // The only rows among the values are trash rows to remove.
    writes.getRowsBuilderList().stream()
        .filter(row -> values.containsKey(new Location(key.partition(), row.getKey())))
        .forEach(Mutation.Builder::clearValue);
    intent.getWrites().getGarbageList().stream()
        .filter(garbage -> !usedGarbage.contains(garbage))
        .forEach(writes::addGarbage);
    return PendingRecord.newBuilder().setIntent(intent.toBuilder().setWrites(writes)).build();
  }

  private static Location getLocation(RecordKey intentKey, Intent write) {
    return new Location(
        intentKey.partition(),
        RecordKeys.encodeEntryKey(write.getDirectoryId(), write.getName().toByteArray()));
  }
}
