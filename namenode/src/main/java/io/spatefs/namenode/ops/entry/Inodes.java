package io.spatefs.namenode.ops.entry;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and counts the inodes of {@link HardLinks}. An operation writes an inode after its last
 * step, because a step locks all earlier writes until the commit (H3).
 */
public final class Inodes {
  private Inodes() {}

  public static EntryLocation locateInode(int partition, long fileId) {
    return new EntryLocation(
        HardLinks.getInodeDirectory(partition), new Name(HardLinks.getInodeName(fileId)));
  }

  /** Returns where the attributes of {@code entry}, which is at {@code location}, are. */
  static EntryLocation locateFile(EntryLocation location, EntryRow entry) {
    return HardLinks.isLink(entry) ? locateInode(entry) : location;
  }

  /** Returns {@code entry}, or its inode if it is a link. */
  public static EntryRow readFile(Transaction transaction, EntryRow entry) {
    return HardLinks.isLink(entry) ? locateInode(entry).getEntry(transaction) : entry;
  }

  /** Like {@link #readFile(Transaction, EntryRow)}, without parsing what is not a link. */
  public static ByteString readFile(Transaction transaction, ByteString entry) {
    return HardLinks.isLink(entry)
        ? readFile(transaction, Messages.parse(EntryRow.parser(), entry)).toByteString()
        : entry;
  }

  /** Reads {@code inode} under the conditions of {@link Transaction#readInodeSnapshot}. */
  public static EntryRow readSnapshot(Transaction transaction, EntryLocation inode) {
    ByteString encoded = transaction.readInodeSnapshot(inode.directory(), inode.name());
    if (encoded.isEmpty()) {
      throw new OperationException(Status.NOT_FOUND);
    }
    return Messages.parse(EntryRow.parser(), encoded);
  }

  /** Lets the error of a step count although the inode of {@code link} keeps changing. */
  public static void ignoreChanges(Transaction transaction, EntryRow link) {
    EntryLocation inode = locateInode(link);
    transaction.getSteps().ignoreVersion(transaction.lookUp(inode.directory(), inode.name()));
  }

  /**
   * Locks the inode of {@code link} once a change has discarded the error of a step. An inode in
   * another partition needs no lock: its owner keeps it unchanged for longer in each run (H4).
   */
  public static void lockAfterDiscardedError(Transaction transaction, EntryRow link) {
    EntryLocation inode = locateInode(link);
    if (inode.isLocal(transaction) && transaction.getSteps().hasDiscardedStepError()) {
      transaction.getLocks().lockEntry(inode.directory(), inode.name());
    }
  }

  /** Throws a redirect unless the inode of {@code link} is in {@code partition}. */
  public static void requireInodePartition(EntryRow link, int partition) {
    if (link.getInodePartition() != partition) {
      throw OperationException.createRedirect(locateInode(link).directory());
    }
  }

  /** Fetches the inodes of {@code page} in parallel. */
  public static void loadInodes(Transaction transaction, Page page) {
    transaction.forEachInParallel(
        page.entries().stream().filter(entry -> HardLinks.isLink(entry.getEncoded())).toList(),
        link -> readFile(transaction, link.getAttributes()));
  }

  /**
   * Returns the conditions under which {@code remover} may remove a link from {@code directory}.
   */
  public static Step.Unlink.Builder createConditions(Principal remover, EntryRow directory) {
    return Step.Unlink.newBuilder()
        .addAllRequiredOwners(Permissions.getRequiredOwners(remover, directory));
  }

  /**
   * Counts one name less of the file of {@code link}, and returns the file as it was before. The
   * operation must not read an inode that another partition unlinks: the step would wait for the
   * operation's own copy, and then lock it out.
   */
  public static ByteString unlink(
      Transaction transaction,
      EntryRow link,
      Step.Unlink.Builder conditions,
      @Nullable Deletion deletion) {
    conditions.addFileIds(link.getId()).setChangeMicros(transaction.getTimeMicros());
    return Steps.runStep(
            transaction,
            Steps.createStep(locateInode(link), deletion).setUnlink(conditions).build())
        .getAttributes();
  }

  /**
   * Counts the {@code links} of a deleted directory, whose inodes are in this partition, as
   * removed.
   */
  public static void unlinkUnreachable(
      Transaction transaction, List<EntryRow> links, @Nullable Deletion deletion) {
    Step.Unlink.Builder unlink = Step.Unlink.newBuilder();
    links.stream().mapToLong(EntryRow::getId).sorted().forEach(unlink::addFileIds);
    runUnlink(transaction, unlink.build(), deletion);
  }

  /** Runs an unlink step in the partition of its inodes. */
  static PartitionReply.Builder runUnlink(
      Transaction transaction, Step.Unlink step, @Nullable Deletion deletion) {
    List<EntryLocation> locations =
        step.getFileIdsList().stream()
            .map(id -> locateInode(transaction.getPartitionIndex(), id))
            .toList();
    transaction.forEachInParallel(locations, location -> location.findEntry(transaction));
    WriteSet writes = transaction.getWrites();
    PartitionReply.Builder reply = PartitionReply.newBuilder().setStatus(Status.OK);
    for (EntryLocation location : locations) {
      EntryRow inode = location.getEntry(transaction);
      Permissions.requireOwner(step.getRequiredOwnersList(), inode);
      if (!step.getRequiredWriter().isEmpty()) {
        Permissions.requireAccess(
            new Principal(step.getRequiredWriter(), step.getWriterGroupsList(), false, false),
            inode,
            Permissions.WRITE);
      }
      reply.setAttributes(inode.toByteString());
      EntryRow counted = TrashedLinks.countDeletion(inode, deletion, transaction.getTimeMicros());
      if (inode.getLinkCount() == 1) {
        writes.removeEntry(location.directory(), location.name());
        Disposal.disposeInode(transaction, location, counted);
      } else {
        EntryRow.Builder updated = counted.toBuilder().setLinkCount(inode.getLinkCount() - 1);
        if (step.hasChangeMicros()) {
          updated.setCtimeMicros(
              AttributeRules.advanceCtime(
                  inode, Math.max(step.getChangeMicros(), transaction.readClockMicros())));
        }
        location.putEntry(writes, updated.build());
      }
    }
    return reply;
  }

  public static EntryLocation locateInode(EntryRow link) {
    return locateInode(link.getInodePartition(), link.getId());
  }
}
