package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;

/**
 * A client's operation on a path. Its constructor throws {@link OperationException} for a malformed
 * request.
 */
abstract class ClientOperation implements Operation<ClientReply.Builder> {
  final ClientRequest request;
  final Principal principal;
  final SpatePath path;

  ClientOperation(ClientRequest request, Principal principal) {
    this.request = request;
    this.principal = principal;
    this.path = Arguments.decodePath(request.getPath());
  }

  /** Returns a reply with the part of the encoded {@code entry} that any caller may see. */
  static ClientReply.Builder createReply(ByteString entry) {
    return ClientReply.newBuilder()
        .setStatus(Status.OK)
        .setAttributes(EntryRows.toAttributes(entry));
  }

  /**
   * Resolves the place of the entry at {@link #path}, which must be in the transaction's partition.
   */
  final EntryLocation resolveLocation(Transaction transaction) {
    EntryLocation location = resolveLocation(transaction, path, request.getExpectedParentId());
    requirePartition(transaction, location.directory(), Math.max(0, path.getDepth() - 1));
    return location;
  }

  /**
   * Resolves the entry at {@link #path}, whose attributes must be in the transaction's partition.
   */
  final LocatedFile resolveFile(Transaction transaction) {
    EntryLocation name = resolveLocation(transaction, path, request.getExpectedParentId());
    // Which partition that is depends on the entry, so another partition has to fetch it too.
    EntryRow entry = name.getEntry(transaction);
    EntryLocation location = Inodes.locateFile(name, entry);
    requirePartition(transaction, location.directory(), Math.max(0, path.getDepth() - 1));
    return new LocatedFile(name.directory(), location, Inodes.readFile(transaction, entry));
  }

  /** Unless {@code expectedParentId} is 0, a missing parent is a mismatch too. */
  final EntryLocation resolveLocation(
      Transaction transaction, SpatePath child, long expectedParentId) {
    try {
      EntryRow parent = transaction.resolveParent(principal, child);
      requireId(expectedParentId, parent);
      return new EntryLocation(parent, Name.ofEntry(child));
    } catch (OperationException e) {
      boolean missing = e.getStatus() == Status.NOT_FOUND || e.getStatus() == Status.NOT_DIRECTORY;
      throw missing && expectedParentId != 0 ? new OperationException(Status.ID_MISMATCH) : e;
    }
  }

  /**
   * Resolves the directory at {@link #path}, whose children must be in the transaction's partition.
   */
  final EntryRow resolveDirectory(Transaction transaction) {
    EntryRow directory = transaction.resolveDirectory(principal, path);
    requirePartition(transaction, directory, path.getDepth());
    requireExpectedId(directory);
    return directory;
  }

  /** Applies {@code follow_symlink} to {@code entry}, which is at {@link #path}. */
  final void stopAtFollowedSymlink(EntryRow parent, EntryRow entry) {
    if (request.getFollowSymlink() && entry.getType() == EntryType.SYMLINK) {
      if (ClientRequests.isMutation(request)) {
        Permissions.requireTrustedLink(principal, parent, entry);
      }
      throw OperationException.createNotDirectory(path, entry);
    }
  }

  final void requireExpectedId(EntryRow attributes) {
    requireId(request.getExpectedId(), attributes);
  }

  private static void requireId(long expectedId, EntryRow attributes) {
    if (expectedId != 0 && expectedId != attributes.getId()) {
      throw new OperationException(Status.ID_MISMATCH);
    }
  }

  private void requirePartition(Transaction transaction, EntryRow directory, int depth) {
    if (directory.getChildPartition() != transaction.getPartitionIndex()) {
      throw new OperationException(
          ClientReply.newBuilder()
              .setStatus(Status.REDIRECT)
              .setRedirectPartition(directory.getChildPartition())
              .setRedirectToInode(directory.getId() == HardLinks.INODE_DIRECTORY_ID));
    }
    transaction.recordLoad(path, depth);
  }
}
