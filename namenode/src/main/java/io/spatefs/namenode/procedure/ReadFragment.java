package io.spatefs.namenode.procedure;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.fragment.RangeReads;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.RangeReadId;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads one fragment's part of a page, and locks its range until the validation (F3). */
final class ReadFragment implements PeerProcedure.Body {
  private final EventLoop loop;
  private final PartitionRequest request;
  private @Nullable OwnedPartition readPartition;
  private RangeReads.@Nullable RangeRead read;

  ReadFragment(EventLoop loop, PartitionRequest request) {
    this.loop = loop;
    this.request = request;
  }

  @Override
  public PartitionReply.Builder run(OwnerTransaction transaction) {
    OwnedPartition partition = transaction.getPartition();
    Name start = Name.decode(request.getName());
    Page page = transaction.readPage(request.getDirectory(), start, request.getLimit());
    if (read == null || readPartition != partition) {
      transaction.awaitIfPresent(partition.getRangeReads().findReaderQueue(page.directoryId()));
      readPartition = partition;
      read =
          partition
              .getRangeReads()
              .beginRead(
                  loop,
                  page.directoryId(),
                  start,
                  request.getPriority(),
                  Duration.ofMillis(request.getHoldMillis()));
    }
    read.recordPage(page.end());
    // The lock does not stop an intent that is already stored, which would fail the validation.
    Lock lock =
        partition.getLocks().findInRange(page.directoryId(), start, page.end(), Lock.Mode.WRITE);
    if (lock != null && read.isLocked()) {
      throw transaction.suspendOn(lock);
    }
    return PartitionReply.newBuilder()
        .setStatus(Status.OK)
        .setPage(page.encode())
        .setEndName(page.end().encode())
        .setRangeReadId(
            RangeReadId.newBuilder()
                .setEpoch(transaction.getEpoch())
                .setSequence(read.getSequence())
                .setStartName(request.getName()));
  }
}
