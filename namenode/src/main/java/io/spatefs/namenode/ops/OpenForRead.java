package io.spatefs.namenode.ops;

import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import java.util.List;

/** Returns the attributes of an entry and, if the caller may read it, its extents. */
final class OpenForRead extends ClientOperation {
  OpenForRead(ClientRequest request, Principal principal) {
    super(request, principal);
  }

  @Override
  public boolean isReplicaRead() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryLocation location = resolveLocation(transaction);
    EntryRow entry = Inodes.readFile(transaction, location.getEntry(transaction));
    stopAtFollowedSymlink(location.directory(), entry);
    requireExpectedId(entry);
    return createReply(entry.toByteString())
        .addAllXattrs(
            request.getOpenForRead().getWithXattrs()
                ? Xattrs.listVisible(entry, principal)
                : List.of())
        .setContent(
            ContentReplies.createReply(entry, principal.hasAccess(entry, Permissions.READ)));
  }
}
