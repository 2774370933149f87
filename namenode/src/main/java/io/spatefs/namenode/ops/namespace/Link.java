package io.spatefs.namenode.ops.namespace;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Contents;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.ops.entry.LocatedFile;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.PutEntry;
import io.spatefs.namenode.ops.entry.Steps;
import io.spatefs.namenode.ops.subtree.SubtreeGuard;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;

/** Gives a file another name. It runs in the partition that has the file's attributes. */
public final class Link extends ClientOperation {
  private static final int SET_USER_ID = 04000;
  private static final int EXECUTABLE_SET_GROUP_ID = 02010;

  private final SpatePath destination;

  public Link(ClientRequest request, Principal principal) {
    super(request, principal);
    destination = Arguments.decodePath(request.getLink().getDestination());
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    LocatedFile source = resolveFile(transaction);
    EntryRow file = source.attributes();
    requireExpectedId(file);
    if (file.getType() == EntryType.DIRECTORY) {
      throw new OperationException(Status.IS_DIRECTORY);
    }
    EntryLocation target =
        resolveLocation(
            transaction, destination, request.getLink().getExpectedDestinationParentId());
    if (destination.isRoot() || (destination.equals(path) && file.getLinkCount() == 0)) {
      throw new OperationException(Status.ALREADY_EXISTS);
    }
    if (!principal.hasAccess(target.directory(), Permissions.WRITE) || !mayLink(file)) {
      throw new OperationException(
          target.findEntry(transaction) != null ? Status.ALREADY_EXISTS : Status.PERMISSION_DENIED);
    }
    HomeDirectories.requireUnreservedPath(principal, target.directory(), destination);

    WriteSet writes = transaction.getWrites();
    EntryRow link = HardLinks.createLink(file, transaction.getPartitionIndex());
    EntryLocation inode = Inodes.locateInode(transaction.getPartitionIndex(), file.getId());
    SubtreeGuard.prepareCreation(transaction, destination, target.directory(), link);
    if (file.getLinkCount() == 0) {
      SubtreeGuard.prepareUpdate(transaction, path, source.parent(), link);
    } else {
      // ALREADY_EXISTS takes precedence over all that the inode can deny.
      Inodes.ignoreChanges(transaction, link);
    }
    // The step goes first, so that the file is not locked while another partition commits (H3).
    Steps.runStep(
        transaction,
        Steps.createStep(target)
            .setPutEntry(PutEntry.createStep(transaction, destination, link))
            .build());
    if (file.getLinkCount() == 0) {
      source.location().putEntry(writes, link);
      Contents.forwardWriters(writes, file, source.location(), inode.toLocator(), path);
    }
    ByteString linked =
        inode.putEntry(
            writes,
            file.toBuilder()
                .setLinkCount(Math.max(1, file.getLinkCount()) + 1)
                .setCtimeMicros(AttributeRules.advanceCtime(file, transaction.readClockMicros()))
                .build());
    ClientReply.Builder reply = createReply(linked);
    if (request.getWithHandle()) {
      reply.getHandleBuilder().setInodePartition(transaction.getPartitionIndex());
    }
    return reply;
  }

  /** As {@code fs.protected_hardlinks} of Linux: nobody pins a file that they could not change. */
  private boolean mayLink(EntryRow file) {
    return Permissions.isOwner(principal, file)
        || (file.getType() == EntryType.FILE
            && (file.getMode() & SET_USER_ID) == 0
            && (file.getMode() & EXECUTABLE_SET_GROUP_ID) != EXECUTABLE_SET_GROUP_ID
            && principal.hasAccess(file, Permissions.READ | Permissions.WRITE));
  }
}
