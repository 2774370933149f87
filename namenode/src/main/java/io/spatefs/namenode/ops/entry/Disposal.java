package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Reclamation;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What follows when an entry is unlinked for good. */
public final class Disposal {
  private Disposal() {}

  /**
   * Keeps the last state of {@code unlinked} for those who hold it open (H2), and schedules the
   * reclamation of its contents or its descendants. Every removal of an entry calls a variant.
   */
  static void disposeEntry(Transaction transaction, EntryRow unlinked) {
    disposeEntry(transaction.getWrites(), unlinked, transaction.getTimeMicros());
  }

  public static void disposeEntry(WriteSet writes, EntryRow unlinked, long nowMicros) {
    Departures.recordDeletion(writes, unlinked, nowMicros);
    discardContents(writes, unlinked);
    scheduleReclamation(writes, unlinked, null, 0);
  }

  /**
   * Like {@link #disposeEntry(Transaction, EntryRow)}, but with a {@code deletion} the entry, which
   * was at {@code location}, and its descendants go to the trash. {@code originId} is the directory
   * that waits for the links below {@code unlinked}, or 0.
   */
  public static void disposeEntry(
      Transaction transaction,
      EntryLocation location,
      EntryRow unlinked,
      @Nullable Deletion deletion,
      long originId) {
    WriteSet writes = transaction.getWrites();
    Departures.recordDeletion(writes, unlinked, transaction.getTimeMicros());
    if (deletion != null && !isUnfinishedUpload(location, unlinked)) {
      Trash.keepEntry(transaction, location, unlinked, deletion);
    } else {
      discardContents(writes, unlinked);
    }
    scheduleReclamation(writes, unlinked, deletion, originId);
  }

  /** The inode goes to the trash if one of its names is there. */
  static void disposeInode(Transaction transaction, EntryLocation location, EntryRow inode) {
    if (inode.getTrashedLinkCount() == 0) {
      disposeEntry(transaction, inode);
    } else {
      Departures.recordDeletion(transaction.getWrites(), inode, transaction.getTimeMicros());
      Trash.keepInode(transaction, location, inode);
    }
  }

  private static boolean isUnfinishedUpload(EntryLocation location, EntryRow file) {
    for (ContentWriter writer : file.getContent().getWritersList()) {
      if (writer.getTemporaryName().equals(location.name().encode())) {
        return true;
      }
    }
    return false;
  }

  private static void discardContents(WriteSet writes, EntryRow unlinked) {
    if (unlinked.hasContent()) {
      Contents.addGarbage(writes, ContentChange.collectAll(unlinked));
    }
  }

  private static void scheduleReclamation(
      WriteSet writes, EntryRow unlinked, @Nullable Deletion deletion, long originId) {
    if (unlinked.getType() != EntryType.DIRECTORY) {
      return;
    }
    boolean mayHaveLinks = unlinked.getMayHaveLinks() || HardLinks.hasUnknownLinks(unlinked);
    Reclamation.Builder reclamation =
        Reclamation.newBuilder()
            .setDirectoryId(unlinked.getId())
            .setOriginId(mayHaveLinks ? originId : 0)
            .setFragment(Fragments.isSplit(unlinked))
            .setCreationTimeMicros(unlinked.getCreationTimeMicros());
    Deletion childDeletion = Deletions.enterDirectory(deletion, unlinked);
    if (childDeletion != null) {
      reclamation.setDeletion(childDeletion);
    }
    for (int partition : listPartitions(unlinked)) {
      writes.addPendingRecord(
          PendingRecord.newBuilder()
              .setReclamation(reclamation.setChildPartition(partition))
              .build());
    }
  }

  /** Returns the partitions in which {@code directory} may have rows besides its entry. */
  public static Set<Integer> listPartitions(EntryRow directory) {
    if (!Fragments.isSplit(directory)) {
      return Set.of(directory.getChildPartition());
    }
    Set<Integer> partitions = new LinkedHashSet<>(directory.getFragmentPartitionsList());
    partitions.add(directory.getFilterPartition());
    return partitions;
  }
}
