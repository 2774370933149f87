package io.spatefs.namenode.removal;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.partition.StoreReader;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.ReadResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reclamation records of this instance's partitions. A bounded number are loaded, and the
 * others wait in the store.
 */
final class ReclamationBacklog {
  private static final int MIN_CAPACITY = 4;
  private static final int MAX_CAPACITY = 65_536;

  /** The loaded records then take about a sixteenth as much memory as the cache. */
  private static final int CACHE_BYTES_PER_RECORD = 4096;

  private static final int MAX_RECORDS_PER_READ = 1000;

  private final StoreReader store;
  private final Consumer<Item> consumer;
  private final int capacity;
  private final int readLimit;
  private final Map<OwnedPartition, Source> sources = new LinkedHashMap<>();

  /** The sources with records that are not loaded, in the order of their next read. */
  private final SequencedSet<Source> unloadedSources = new LinkedHashSet<>();

  /** Includes the records that the reads in flight may return. */
  private int loadedCount;

  /** A durable record of {@code partition}. */
  record Item(OwnedPartition partition, PendingRecord record) {}

  private static final class Source {
    final OwnedPartition partition;

    /** A record stays here until no read can return it any more, so that it is loaded only once. */
    final Set<PendingRecord> loaded = new HashSet<>();

    long storedCount;

    /** Those of {@link #storedCount} that were not loaded, and that a read need not return yet. */
    int undurableCount;

    ByteString nextKey = RecordKeys.RECLAMATION_START;

    /** Null unless a read is in flight. */
    @Nullable List<PendingRecord> removedDuringRead;

    Source(OwnedPartition partition) {
      this.partition = partition;
    }
  }

  /** {@code consumer} gets each record once, and passes it to {@link #removeRecord} in the end. */
  ReclamationBacklog(NamenodeOptions options, StoreReader store, Consumer<Item> consumer) {
    this.store = store;
    this.consumer = consumer;
    capacity =
        Math.clamp(options.cacheBytes() / CACHE_BYTES_PER_RECORD, MIN_CAPACITY, MAX_CAPACITY);
    readLimit = Math.min(MAX_RECORDS_PER_READ, options.nameScanSize());
  }

  long countRecords() {
    return sources.values().stream().mapToLong(source -> source.storedCount).sum();
  }

  /** Adds a {@code record} that commit {@code sequence} stores. */
  void addRecord(OwnedPartition partition, PendingRecord record, long sequence) {
    Source source = sources.computeIfAbsent(partition, Source::new);
    source.storedCount++;
    if (loadedCount < capacity && markLoaded(source, record)) {
      awaitDurable(partition, sequence, () -> consumer.accept(new Item(partition, record)));
    } else {
      source.undurableCount++;
      awaitDurable(
          partition,
          sequence,
          () -> {
            source.undurableCount--;
            scheduleRead(source);
          });
    }
  }

  /** Adds the {@code recordCount} records that earlier epochs have stored. */
  void addStoredRecords(OwnedPartition partition, long recordCount) {
    Source source = sources.computeIfAbsent(partition, Source::new);
    source.storedCount += recordCount;
    scheduleRead(source);
  }

  void removeRecord(Item item) {
    Source source = sources.get(item.partition);
    if (source == null || !item.partition.isServing()) {
      return;
    }
    CommitLog log = item.partition.getLog();
    log.appendRecordRemoval(item.record);
    awaitDurable(
        item.partition,
        log.getLastSequence(),
        () -> {
          if (source.removedDuringRead != null) {
            source.removedDuringRead.add(item.record);
          } else {
            markRemoved(source, item.record);
            startReads();
          }
        });
  }

  /** Forgets the partitions that are no longer served. Their next owners read the records. */
  void dropStoppedPartitions() {
    for (Source source : List.copyOf(sources.values())) {
      if (!source.partition.isServing()) {
        sources.remove(source.partition);
        loadedCount -= source.loaded.size();
      }
    }
    startReads();
  }

  private static void awaitDurable(OwnedPartition partition, long sequence, Runnable action) {
    partition
        .getLog()
        .awaitDurable(
            sequence,
            durable -> {
              if (durable && partition.isServing()) {
                action.run();
              }
            });
  }

  private boolean markLoaded(Source source, PendingRecord record) {
    boolean added = source.loaded.add(record);
    loadedCount += added ? 1 : 0;
    return added;
  }

  private void markRemoved(Source source, PendingRecord record) {
    source.loaded.remove(record);
    loadedCount--;
    if (--source.storedCount == 0) {
      sources.remove(source.partition);
    }
  }

  private void scheduleRead(Source source) {
    if (source.removedDuringRead == null
        && source.storedCount - source.undurableCount > source.loaded.size()) {
      unloadedSources.add(source);
    }
    startReads();
  }

  private void startReads() {
    while (loadedCount < capacity && !unloadedSources.isEmpty()) {
      Source source = unloadedSources.removeFirst();
      if (source.partition.isServing()) {
        startRead(source);
      }
    }
  }

  private void startRead(Source source) {
    int reservedCount = (int) Math.min(readLimit, source.storedCount - source.loaded.size());
    List<PendingRecord> removed = new ArrayList<>();
    loadedCount += reservedCount;
    source.removedDuringRead = removed;
    store.read(
        source.partition,
        source
            .partition
            .getLog()
            .createRead(source.nextKey)
            .setEndKey(RecordKeys.PENDING_END)
            .setLimit(readLimit),
        /* urgent= */ false,
        rows -> {
          loadedCount -= reservedCount;
          if (source.partition.isServing()) {
            loadRows(source, rows);
            removed.forEach(record -> markRemoved(source, record));
          }
          source.removedDuringRead = null;
          scheduleRead(source);
        });
  }

  private void loadRows(Source source, ReadResult rows) {
    source.nextKey =
        rows.getKeysCount() < readLimit
            ? RecordKeys.RECLAMATION_START
            : Name.decode(rows.getKeysList().getLast()).getSuccessor().encode();
    for (ByteString value : rows.getValuesList()) {
      PendingRecord record = Messages.parse(PendingRecord.parser(), value);
      if (markLoaded(source, record)) {
        consumer.accept(new Item(source.partition, record));
      }
    }
  }
}
