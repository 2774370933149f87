package io.spatefs.namenode.ops;

import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Reclamation;
import java.util.LinkedHashSet;
import java.util.Set;

/** What follows when an entry is unlinked for good. */
final class Disposal {
  private Disposal() {}

  /**
   * Keeps the last state of {@code unlinked} for those who hold it open (H2), and schedules the
   * reclamation of its contents or its descendants. Every removal of an entry calls this.
   */
  static void disposeEntry(Transaction transaction, EntryRow unlinked) {
    disposeEntry(transaction.getWrites(), unlinked, transaction.getTimeMicros());
  }

  static void disposeEntry(WriteSet writes, EntryRow unlinked, long nowMicros) {
    disposeEntry(writes, unlinked, nowMicros, 0);
  }

  /** {@code originId} is the directory that waits for the links below {@code unlinked}, or 0. */
  static void disposeEntry(WriteSet writes, EntryRow unlinked, long nowMicros, long originId) {
    Departures.recordDeletion(writes, unlinked, nowMicros);
    if (unlinked.hasContent()) {
      Contents.addGarbage(writes, ContentChange.collectAll(unlinked));
    } else if (unlinked.getType() == EntryType.DIRECTORY) {
      boolean mayHaveLinks = unlinked.getMayHaveLinks() || HardLinks.hasUnknownLinks(unlinked);
      for (int partition : listPartitions(unlinked)) {
        writes.addPendingRecord(
            PendingRecord.newBuilder()
                .setReclamation(
                    Reclamation.newBuilder()
                        .setDirectoryId(unlinked.getId())
                        .setChildPartition(partition)
                        .setOriginId(mayHaveLinks ? originId : 0)
                        .setFragment(Fragments.isSplit(unlinked))
                        .setCreationTimeMicros(unlinked.getCreationTimeMicros()))
                .build());
      }
    }
  }

  /** Returns the partitions in which {@code directory} may have rows besides its entry. */
  private static Set<Integer> listPartitions(EntryRow directory) {
    if (!Fragments.isSplit(directory)) {
      return Set.of(directory.getChildPartition());
    }
    Set<Integer> partitions = new LinkedHashSet<>(directory.getFragmentPartitionsList());
    partitions.add(directory.getFilterPartition());
    return partitions;
  }
}
