package io.spatefs.namenode.ops;

import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Reclamation;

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
    Departures.recordDeletion(writes, unlinked, nowMicros);
    if (unlinked.hasContent()) {
      Contents.addGarbage(writes, ContentChange.collectAll(unlinked));
    } else if (unlinked.getType() == EntryType.DIRECTORY) {
      writes.addPendingRecord(
          PendingRecord.newBuilder()
              .setReclamation(
                  Reclamation.newBuilder()
                      .setDirectoryId(unlinked.getId())
                      .setChildPartition(unlinked.getChildPartition())
                      .setCreationTimeMicros(unlinked.getCreationTimeMicros()))
              .build());
    }
  }
}
