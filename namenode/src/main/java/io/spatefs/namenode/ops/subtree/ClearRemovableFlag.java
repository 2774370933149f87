package io.spatefs.namenode.ops.subtree;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;

/** Clears {@code owner_removable} of the directory at a path, once its parent lacks it (D1). */
public record ClearRemovableFlag(SpatePath path) implements Operation<PartitionReply.Builder> {
  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    EntryRow parent = transaction.resolveParent(Principal.SERVER, path);
    EntryLocation location = new EntryLocation(parent, Name.ofEntry(path));
    if (!location.isLocal(transaction) || parent.getOwnerRemovable()) {
      throw new OperationException(Status.UNAVAILABLE);
    }
    EntryRow entry = location.getEntry(transaction);
    if (entry.getOwnerRemovable()) {
      location.putEntry(transaction.getWrites(), entry.toBuilder().clearOwnerRemovable().build());
    }
    return PartitionReply.newBuilder().setStatus(Status.OK);
  }
}
