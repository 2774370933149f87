package io.spatefs.namenode.ops;

import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Reclamation;

/** What follows when an entry is unlinked for good. */
final class Disposal {
  private Disposal() {}

  /** Schedules the reclamation of the contents or the descendants of {@code unlinked}. */
  static void disposeEntry(WriteSet writes, EntryRow unlinked) {
    if (unlinked.hasContent()) {
      Contents.addGarbage(writes, ContentChange.collectAll(unlinked));
    } else if (unlinked.getType() == EntryType.DIRECTORY) {
      writes.addPendingRecord(
          PendingRecord.newBuilder()
              .setReclamation(
                  Reclamation.newBuilder()
                      .setDirectoryId(unlinked.getId())
                      .setChildPartition(unlinked.getChildPartition()))
              .build());
    }
  }
}
