package io.spatefs.namenode.ops;

import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Delays one read until its link count is exact. That holds if each partition has had no
 * reclamation of links at some time after the read, and the inode has not changed meanwhile.
 */
final class LinkCountBarrier {
  private @Nullable EntryRow checkedInode;

  void awaitExactCount(Transaction transaction, EntryRow inode) {
    if (inode.getLinkCount() == 1) {
      return;
    }
    List<PartitionRequest> queries =
        IntStream.range(0, transaction.getPartitionCount())
            .mapToObj(
                index ->
                    PartitionRequest.newBuilder()
                        .setPartition(index)
                        .setQueryReclamations(0)
                        .build())
            .toList();
    boolean changed = checkedInode != null && !checkedInode.equals(inode);
    checkedInode = inode;
    List<PartitionReply> replies = changed ? List.of() : transaction.callAll(queries);
    RuntimeException suspension = null;
    for (int index = 0; index < queries.size(); index++) {
      if (changed || replies.get(index).getStatus() == Status.OK) {
        suspension = transaction.repeatCall(queries.get(index));
      }
    }
    if (suspension != null) {
      throw suspension;
    }
  }
}
