package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Status;

/** Returns the attributes of an entry. */
public final class Stat extends ClientOperation {
  public Stat(ClientRequest request, Principal principal) {
    super(request, principal);
  }

  @Override
  public boolean isReplicaRead() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryLocation location = resolveLocation(transaction);
    CachedEntry entry = transaction.lookUp(location.directory(), location.name());
    if (!entry.exists()) {
      // Polling for a missing file is common, so it avoids the cost of an exception.
      return ClientReply.newBuilder().setStatus(Status.NOT_FOUND);
    }
    if (HardLinks.isLink(entry.getEncoded())) {
      EntryRow inode = Inodes.readSnapshot(transaction, Inodes.locateInode(entry.getAttributes()));
      stopAtFollowedSymlink(location.directory(), inode);
      return createReply(inode.toByteString());
    }
    if (request.getFollowSymlink() && EntryRows.isSymlink(entry.getEncoded())) {
      stopAtFollowedSymlink(location.directory(), entry.getAttributes());
    }
    return createReply(entry.getEncoded());
  }
}
