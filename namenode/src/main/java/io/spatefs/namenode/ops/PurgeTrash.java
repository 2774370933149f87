package io.spatefs.namenode.ops;

import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Status;

/** Removes one trash row, and makes garbage of the contents that no other name needs. */
final class PurgeTrash extends ClientOperation {
  PurgeTrash(ClientRequest request, Principal principal) {
    super(request, principal);
    Trash.validateKey(request.getPurgeTrash().getKey());
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    Trash.StoredRow stored =
        Trash.acquireRow(transaction, request.getPurgeTrash().getKey(), principal);
    EntryRow entry = stored.row().getEntry();
    EntryRow file =
        HardLinks.isLink(entry) ? TrashedLinks.releaseLink(transaction, entry, false) : entry;
    Permissions.require(
        file == null || Deletions.isPermitted(principal, stored.row().getDeletion(), file));
    Trash.discardRow(transaction.getWrites(), stored, /* purged= */ true);
    return ClientReply.newBuilder().setStatus(Status.OK);
  }
}
