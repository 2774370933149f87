package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Deletions;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReplyOrBuilder;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/**
 * An operation that may remove or replace a link. It starts in the partition of its path, and is
 * redirected to that of the link's inode, which changes the names by steps and then decides (H3).
 *
 * <p>It is redirected there only once, so that it cannot starve. If the name has meanwhile become a
 * link to an inode elsewhere, a step changes that count.
 */
abstract class UnlinkingOperation extends ClientOperation {
  UnlinkingOperation(ClientRequest request, Principal principal) {
    super(request, principal);
  }

  @Override
  public final ClientReply.Builder run(Transaction transaction) {
    if (request.getRedirectedToInode()) {
      EntryLocation location = resolveLocation(transaction, path, request.getExpectedParentId());
      if (!location.isLocal(transaction)) {
        try {
          Permissions.requireAccess(principal, location.directory(), Permissions.WRITE);
          ClientReply.Builder reply = runAtInode(transaction, location);
          transaction
              .getHints()
              .recordLoad(location.directory(), path, Math.max(0, path.getDepth() - 1));
          return reply;
        } catch (OperationException e) {
          if (Statuses.isRetryable(e.getStatus())) {
            throw e;
          }
          throw OperationException.createRedirect(location.directory());
        }
      }
    }
    return runAtName(transaction, resolveLocation(transaction));
  }

  /** Runs the operation in the partition of {@code location}, which {@link #path} names. */
  abstract ClientReply.Builder runAtName(Transaction transaction, EntryLocation location);

  /**
   * Runs the operation outside the partition of {@code location}, whose entry only a step may read.
   * Any error returns the operation to {@link #runAtName}, which finds the error for the caller.
   */
  abstract ClientReply.Builder runAtInode(Transaction transaction, EntryLocation location);

  /**
   * Returns null unless the entry that the operation removes at {@code removed} goes to the trash.
   */
  final @Nullable Deletion createDeletion(Transaction transaction, SpatePath removed) {
    return Deletions.createDeletion(transaction, request, principal, removed, 0);
  }

  /** Redirects the operation to the inode of {@code link}, unless it is or has been at an inode. */
  final void redirectToInode(Transaction transaction, EntryRow link) {
    if (!request.getRedirectedToInode()) {
      Inodes.requireInodePartition(link, transaction.getPartitionIndex());
    }
  }

  /**
   * Returns the link that a step has removed, or throws if its name has changed since the redirect.
   */
  static EntryRow getRemovedLink(PartitionReplyOrBuilder stepReply) {
    EntryRow entry = Messages.parse(EntryRow.parser(), stepReply.getAttributes());
    if (!HardLinks.isLink(entry)) {
      throw new OperationException(Status.ID_MISMATCH);
    }
    return entry;
  }
}
