package io.spatefs.namenode.ops.subtree;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import java.util.List;

/**
 * Sets {@code may_have_links} of the ancestors of {@code path}, from the top down, until one that
 * lacks it is in another partition (H5).
 */
public record SetLinkFlags(SpatePath path) implements Operation<PartitionReply.Builder> {
  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    List<EntryRow> ancestors = transaction.resolveAncestors(path);
    for (int depth = 1; depth < ancestors.size(); depth++) {
      EntryRow directory = ancestors.get(depth);
      if (!directory.getMayHaveLinks()) {
        EntryLocation location =
            new EntryLocation(ancestors.get(depth - 1), new Name(path.getNameBytes(depth - 1)));
        if (!location.isLocal(transaction)) {
          break;
        }
        location.putEntry(
            transaction.getWrites(),
            location.getEntry(transaction).toBuilder().setMayHaveLinks(true).build());
        transaction.getHints().recordFlaggedSubdirectory(location.directory());
      }
    }
    return PartitionReply.newBuilder().setStatus(Status.OK);
  }
}
