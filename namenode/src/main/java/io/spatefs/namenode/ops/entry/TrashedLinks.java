package io.spatefs.namenode.ops.entry;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionReplyOrBuilder;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the inode of a file while one of its names is in the trash. The expiry of a name does not
 * write the inode, which may be hot: an inode in the trash expires by itself, with its last name.
 */
public final class TrashedLinks {
  private TrashedLinks() {}

  /**
   * Returns {@code inode} after the removal of a name, which goes to the trash if it has a
   * deletion.
   */
  static EntryRow countDeletion(EntryRow inode, @Nullable Deletion deletion, long nowMicros) {
    if (deletion == null) {
      return inode;
    }
    EntryRow.Builder counted = inode.toBuilder();
    long expiryMicros =
        nowMicros
            + TrashRows.getRetentionMicros(
                deletion.getRetentionSeconds(),
                TimeUnit.MICROSECONDS.convert(TrashRows.DEFAULT_RETENTION));
    // Names past their expiry stay counted: until a collector removes them, they can be released.
    setTrashedCount(counted, counted.getTrashedLinkCount() + 1L);
    if (expiryMicros > counted.getTrashedLinkExpiryMicros()) {
      counted
          .setTrashedLinkExpiryMicros(expiryMicros)
          .setTrashedLinkRetentionSeconds(deletion.getRetentionSeconds());
    }
    return counted.build();
  }

  /** Restores or purges the name {@code link}, and returns its inode unless that has expired. */
  public static @Nullable EntryRow releaseLink(
      Transaction transaction, EntryRow link, boolean restore) {
    Step step =
        Steps.createStep(Inodes.locateInode(link))
            .setReleaseLink(
                Step.ReleaseLink.newBuilder().setFileId(link.getId()).setRestore(restore))
            .build();
    return decodeInode(Steps.runStep(transaction, step));
  }

  static PartitionReply.Builder runRelease(Transaction transaction, Step.ReleaseLink step) {
    EntryLocation location = Inodes.locateInode(transaction.getPartitionIndex(), step.getFileId());
    EntryRow live = location.findEntry(transaction);
    Trash.StoredRow trashed = null;
    if (live == null) {
      transaction.getLocks().lockEntry(location.directory(), location.name());
      trashed = findInodeRow(transaction, location);
    }
    WriteSet writes = transaction.getWrites();
    // Every outcome depends on the inode, and an intent locks only what it writes.
    EntryRow inode = trashed == null ? live : trashed.row().getEntry();
    if (inode == null) {
      writes.removeEntry(location.directory(), location.name());
      return createReply(null);
    }
    EntryRow.Builder updated = inode.toBuilder();
    setTrashedCount(updated, inode.getTrashedLinkCount() - 1L);
    if (step.getRestore()) {
      updated
          .setLinkCount(trashed == null ? inode.getLinkCount() + 1 : 1)
          .setCtimeMicros(AttributeRules.advanceCtime(inode, transaction.readClockMicros()));
    }
    if (trashed == null || step.getRestore()) {
      location.putEntry(writes, updated.build());
    } else {
      writes.removeEntry(location.directory(), location.name());
    }
    if (trashed != null) {
      updateInodeRow(writes, trashed, updated, step.getRestore());
    }
    return createReply(updated.build());
  }

  private static void updateInodeRow(
      WriteSet writes, Trash.StoredRow trashed, EntryRow.Builder inode, boolean restored) {
    if (restored) {
      Trash.removeRow(writes, trashed);
    } else if (inode.getTrashedLinkCount() == 0) {
      Trash.discardRow(writes, trashed, /* purged= */ true);
    } else {
      writes.writeRow(
          trashed.key(), trashed.row().toBuilder().setEntry(inode).build().toByteString());
    }
  }

  public static PartitionRequest createInodeRequest(EntryRow link) {
    return PartitionRequest.newBuilder()
        .setPartition(link.getInodePartition())
        .setFindTrashedInode(link.getId())
        .build();
  }

  /** Answers {@link #createInodeRequest}. An inode in the trash has the link count 0. */
  public static PartitionReply.Builder findInode(Transaction transaction, long fileId) {
    EntryLocation location = Inodes.locateInode(transaction.getPartitionIndex(), fileId);
    EntryRow live = location.findEntry(transaction);
    Trash.StoredRow trashed = live == null ? findInodeRow(transaction, location) : null;
    return createReply(
        trashed == null ? live : trashed.row().getEntry().toBuilder().clearLinkCount().build());
  }

  public static @Nullable EntryRow decodeInode(PartitionReplyOrBuilder reply) {
    return reply.getAttributes().isEmpty()
        ? null
        : Messages.parse(EntryRow.parser(), reply.getAttributes());
  }

  private static Trash.@Nullable StoredRow findInodeRow(
      Transaction transaction, EntryLocation location) {
    ByteString prefix =
        RecordKeys.encodeTrashPrefix(HardLinks.INODE_DIRECTORY_ID, location.name().bytes());
    ReadResult rows = Trash.scanRows(transaction, prefix, prefix, 1);
    return rows.getKeysCount() == 0 ? null : Trash.decodeRow(rows.getKeys(0), rows.getValues(0));
  }

  private static PartitionReply.Builder createReply(@Nullable EntryRow inode) {
    return PartitionReply.newBuilder()
        .setStatus(Status.OK)
        .setAttributes(inode == null ? ByteString.EMPTY : inode.toByteString());
  }

  /** The count of a hot file includes expired names, and may reach any value. */
  private static void setTrashedCount(EntryRow.Builder inode, long count) {
    inode.setTrashedLinkCount(Math.clamp(count, 0, Integer.MAX_VALUE));
    if (count <= 0) {
      inode.clearTrashedLinkRetentionSeconds().clearTrashedLinkExpiryMicros();
    }
  }
}
