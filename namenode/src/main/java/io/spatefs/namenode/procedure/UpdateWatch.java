package io.spatefs.namenode.procedure;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.removal.SubtreeWatches;
import io.spatefs.namenode.removal.WatchedSubtree;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;

/**
 * Writes the watch id that a directory's checks have asked for, or removes one that has no check.
 * Then it records a writer's announcement, if the request has one (D2).
 */
record UpdateWatch(SubtreeWatches watches, PartitionRequest request) implements PeerProcedure.Body {
  @Override
  public PartitionReply.Builder run(OwnerTransaction transaction) {
    EntryRow parent = request.getDirectory();
    Name name = Name.decode(request.getName());
    EntryRow found = transaction.findEntry(parent, name);
    EntryRow entry = found != null && found.getType() == EntryType.DIRECTORY ? found : null;
    WatchedSubtree subtree =
        watches.find(transaction.getPartition(), new EntryKey(parent.getId(), name), entry);
    PartitionReply.Builder reply = PartitionReply.newBuilder().setStatus(Status.OK);
    if (entry == null) {
      return reply;
    }
    if (subtree == null) {
      if (entry.getWatchId() != 0) {
        transaction.getWrites().putEntry(parent, name, entry.toBuilder().clearWatchId().build());
      }
    } else if (request.hasAnnounceChange()) {
      transaction.awaitIfPresent(subtree.announce(request.getAnnounceChange()));
      reply.setWatchId(entry.getWatchId());
    } else if (subtree.isRoundRequested()) {
      EntryRow watched = entry.toBuilder().setWatchId(transaction.allocateId()).build();
      transaction.getWrites().putEntry(parent, name, watched);
      transaction.runAfterCommit(() -> subtree.beginRound(watched));
    }
    return reply;
  }
}
