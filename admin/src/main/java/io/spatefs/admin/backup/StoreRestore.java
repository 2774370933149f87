package io.spatefs.admin.backup;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.storage.OfflineStore;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.content.ClusterMarker;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.ClusterIdentity;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.RestoreMarker;
import io.spatefs.store.StoreCut;
import java.io.IOException;
import java.util.Iterator;

/** Loads the rows of a generation into a store. */
record StoreRestore(
    OfflineStore store,
    Generation generation,
    boolean metadataOnly,
    long clusterId,
    int threadCount) {
  /** These threads only wait for the store. */
  private static final int MARKER_THREAD_COUNT = 64;

  /** Returns a new id, unless the store has one, as it does when a restore is repeated. */
  static long chooseClusterId(OfflineStore store) {
    try (StoreCut cut = store.openCut()) {
      long id = new CutRows(cut).readClusterIdentity().getId();
      return id != 0 ? id : ClusterMarker.generateClusterId();
    }
  }

  /**
   * Returns whether only {@link #clearMarkers} is left. Namenodes may then have changed the
   * partitions without a marker.
   */
  boolean isLoaded() {
    try (StoreCut cut = store.openCut()) {
      ByteString root = cut.readState(Partitioning.ROOT_PARTITION).getHeader();
      return Messages.parse(PartitionHeader.parser(), root).getLoadedBackupHash() == hashBackup();
    }
  }

  /** Never returns 0. */
  private long hashBackup() {
    return Hashing.sha256()
            .hashUnencodedChars(generation.manifest().segmentChecksums() + " " + metadataOnly)
            .asLong()
        | 1;
  }

  /** Verifies all segments, and that the store has nothing but rows of theirs. Writes nothing. */
  void verifyPartitions(ProgressMeter progress) {
    try (StoreCut cut = store.openCut()) {
      generation.readPartitions(
          threadCount,
          (partition, header, rows) -> {
            requireNoOtherData(cut, partition, header, rows);
            progress.addCount(1);
          });
    }
  }

  /** Makes the store unusable until {@link #clearMarkers} returns. */
  void markIncomplete() {
    commitMarker(Partitioning.ROOT_PARTITION, true);
    // Pins, locks and writers need no path, and so do not pass the root.
    commitOtherMarkers(true);
  }

  private void commitOtherMarkers(boolean incomplete) {
    TaskForker.runRange(
        MARKER_THREAD_COUNT,
        Partitioning.ROOT_PARTITION + 1,
        generation.manifest().partitionCount(),
        partition -> commitMarker(partition, incomplete));
  }

  void loadPartitions(ContentRestore contents, ProgressMeter progress) throws IOException {
    try (var savedPages = new Generation.PageIndex(generation, threadCount)) {
      contents.findObsoletePages(generation, threadCount, savedPages);
      generation.readPartitions(
          threadCount,
          (partition, header, rows) -> {
            try (PartitionLoader loader = store.claimPartition(partition)) {
              // The marker stops the partition's background work, such as aborting a rename whose
              // decision is not restored yet.
              loader.setHeader(convertHeader(skipIds(header), true));
              RowRewriter rewriter = contents.createRewriter(savedPages, partition, loader);
              while (rows.hasNext()) {
                Mutation row = rows.next();
                if (!contents.isObsoletePage(row)) {
                  loader.addRow(row.getTable(), row.getKey(), rewriter.rewriteValue(row));
                }
                progress.addCount(1);
              }
              loader.commitHeader(loader.getHeader());
            }
          });
    }
    try (PartitionLoader root = store.claimPartition(Partitioning.ROOT_PARTITION)) {
      PartitionHeader header = Messages.parse(PartitionHeader.parser(), root.getHeader());
      root.commitHeader(
          header.toBuilder().setLoadedBackupHash(hashBackup()).build().toByteString());
    }
  }

  void clearMarkers() {
    commitOtherMarkers(false);
    commitMarker(Partitioning.ROOT_PARTITION, false);
  }

  private void commitMarker(int partition, boolean incomplete) {
    try (PartitionLoader loader = store.claimPartition(partition)) {
      loader.commitHeader(convertHeader(loader.getHeader(), incomplete));
    }
  }

  private ByteString skipIds(ByteString savedHeader) {
    PartitionHeader header = Messages.parse(PartitionHeader.parser(), savedHeader);
    return header.toBuilder()
        .setIdCount(RestoredIds.computeIdCount(header.getIdCount(), clusterId))
        .build()
        .toByteString();
  }

  private ByteString convertHeader(ByteString header, boolean incomplete) {
    return Messages.parse(PartitionHeader.parser(), RestoreMarker.setMarker(header, incomplete))
        .toBuilder()
        .setClusterIdentity(ClusterIdentity.newBuilder().setId(clusterId).setDirectoryBound(true))
        .setRestoreId(clusterId)
        .clearLoadedBackupHash()
        .build()
        .toByteString();
  }

  /** Accepts an empty partition, and the prefix of the backup that an interrupted restore left. */
  private void requireNoOtherData(
      StoreCut cut, int partition, ByteString header, Iterator<Mutation> rows) {
    Runnable refusal =
        () -> {
          throw new IllegalStateException(
              "the store is not empty: partition "
                  + partition
                  + " has writes that are not in the backup");
        };
    long storedIdCount = decodeIdCount(cut.readState(partition).getHeader());
    if (storedIdCount != decodeIdCount(skipIds(header)) && storedIdCount > decodeIdCount(header)) {
      refusal.run();
    }
    // A restore adds pages, and a page is reachable only through another row.
    Iterator<Mutation> saved = Iterators.filter(rows, row -> !Segment.isPage(row));
    for (Table table : Segment.TABLES) {
      cut.scanTable(
          partition,
          table,
          (key, value) -> {
            Mutation stored = Segment.createRow(table, key, value);
            if (!Segment.isPage(stored)
                && (!saved.hasNext() || !isRestoredFrom(stored, saved.next()))) {
              refusal.run();
            }
          });
    }
  }

  private static boolean isRestoredFrom(Mutation stored, Mutation saved) {
    return stored.getTable() == saved.getTable()
        && stored.getKey().equals(saved.getKey())
        && RowRewriter.NORMALIZER
            .rewriteValue(stored)
            .equals(RowRewriter.NORMALIZER.rewriteValue(saved));
  }

  private static long decodeIdCount(ByteString header) {
    return Messages.parse(PartitionHeader.parser(), header).getIdCount();
  }
}
