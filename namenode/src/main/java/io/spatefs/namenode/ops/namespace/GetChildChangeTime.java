package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.txn.DirectoryReads;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;

/** Returns when a child was last added to or removed from a directory. */
public final class GetChildChangeTime extends ClientOperation {
  public GetChildChangeTime(ClientRequest request, Principal principal) {
    super(request, principal);
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    DirectoryReads.ChildChange change =
        transaction
            .getDirectoryReads()
            .readChildChange(selectRequestedPart(resolveDirectory(transaction)));
    EntryRow directory = change.directory();
    return createReply(
            directory.toBuilder().clearBaseFilter().clearFragment().build().toByteString())
        .setChildChangeMicros(EntryRows.getChildChangeMicros(directory, change.micros()));
  }
}
