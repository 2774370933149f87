package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.DirectorySplit;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;

/** Writes the fragments of a directory to its entry, and stores the filter of its names (F2). */
public record SplitDirectory(PartitionRequest request)
    implements Operation<PartitionReply.Builder> {
  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    DirectorySplit split = request.getSplitDirectory();
    EntryLocation location =
        new EntryLocation(request.getDirectory(), Name.decode(request.getName()));
    EntryRow directory = location.getEntry(transaction);
    if (directory.getId() != split.getId() || Fragments.isSplit(directory)) {
      throw new OperationException(Status.ID_MISMATCH);
    }
    // An addition after the seal needs a confirmation, which waits for this lock. As a barrier it
    // also stops new grants in the directory to client caches (M4).
    transaction.getLocks().lockSubtree(location.directory(), location.name());
    PartitionReply seal =
        transaction
            .getCalls()
            .call(PeerClient.createRequest(directory, Name.MIN).setSealDirectory(true).build());
    if (seal.getStatus() != Status.OK) {
      throw new OperationException(seal.getStatus());
    }
    transaction
        .getWrites()
        .writeRow(RecordKeys.encodeBaseFilterKey(directory.getId()), seal.getRow());
    EntryRow.Builder updated = directory.toBuilder();
    if (split.getExpectsLinks()) {
      updated.getPlacementBuilder().setExpectsLinks(true);
    }
    location.putEntry(
        transaction.getWrites(),
        updated
            .addAllFragmentPartitions(split.getFragmentPartitionsList())
            .setFilterPartition(transaction.getPartitionIndex())
            .build());
    return PartitionReply.newBuilder().setStatus(Status.OK);
  }
}
