package io.spatefs.namenode.ops.collection;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectionHoldRow;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.HoldObservations;
import io.spatefs.protocol.wire.HoldObservations.Observation;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.SelectHeldFilesRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.store.CollectionHoldKeys;
import io.spatefs.store.ScanPages;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the files whose blobs a backup or a check still needs, and deletes expired holds.
 *
 * <p>A holder writes its row past the namenodes, and shares no clock with them. So a hold's age
 * counts from when this operation first saw its latest renewal.
 */
public final class SelectHeldFiles extends ClientOperation {
  private static final int MAX_ROW_COUNT = 100;

  public SelectHeldFiles(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
  }

  @Override
  public boolean isPoll() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    Arguments.require(
        transaction.getPartitionIndex() == Partitioning.ROOT_PARTITION,
        "select_held_files needs the root's partition");
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.OK);
    if (request.getSelectHeldFiles().getBarrier()) {
      // No row has this key. Only the commit matters.
      transaction.getWrites().writeRow(CollectionHoldKeys.END_KEY, ByteString.EMPTY);
      return reply;
    }
    ReadResult rows =
        transaction
            .getStoreReads()
            .readRows(
                ScanPages.limitScan(Read.newBuilder(), MAX_ROW_COUNT)
                    .setKey(CollectionHoldKeys.OBSERVATIONS_KEY)
                    .setEndKey(CollectionHoldKeys.END_KEY));
    List<CollectionHoldRow> holds = expireHolds(transaction, rows);
    // A hold that was not read may cover any file.
    boolean truncated = ScanPages.hasMore(rows, MAX_ROW_COUNT);
    ContentReply.Builder content = reply.getContentBuilder();
    SelectHeldFilesRequest records = request.getSelectHeldFiles();
    for (int offset = 0; offset < records.getFileIdsCount(); offset++) {
      long fileId = records.getFileIds(offset);
      long index = records.getFirstIndex() + offset;
      if (truncated
          || holds.stream()
              .anyMatch(hold -> coversFile(hold, fileId) && !precedesCut(hold, index))) {
        content.addHeldFileIds(fileId);
      }
    }
    return reply;
  }

  /** Returns the holds that remain. */
  private List<CollectionHoldRow> expireHolds(Transaction transaction, ReadResult rows) {
    SelectHeldFilesRequest limits = request.getSelectHeldFiles();
    long nowMicros = transaction.getTimeMicros();
    long expiredMicros =
        Math.min(nowMicros - limits.getMinAgeMicros(), limits.getMaxRenewalMicros());
    HoldObservations previous = HoldObservations.getDefaultInstance();
    HoldObservations.Builder current = HoldObservations.newBuilder();
    List<CollectionHoldRow> holds = new ArrayList<>();
    for (int index = 0; index < rows.getKeysCount(); index++) {
      if (rows.getKeys(index).equals(CollectionHoldKeys.OBSERVATIONS_KEY)) {
        previous = Messages.parse(HoldObservations.parser(), rows.getValues(index));
        continue;
      }
      CollectionHoldRow hold = Messages.parse(CollectionHoldRow.parser(), rows.getValues(index));
      Observation earlier =
          previous.getByHoldIdOrDefault(hold.getId(), Observation.getDefaultInstance());
      boolean renewed = earlier.getRenewalCount() != hold.getRenewalCount();
      // A time repair can leave an observation in the future.
      long observedMicros = renewed ? nowMicros : Math.min(nowMicros, earlier.getTimeMicros());
      if (!renewed
          && observedMicros <= Math.min(expiredMicros, nowMicros - hold.getMinTimeoutMicros())) {
        transaction.getWrites().writeRow(rows.getKeys(index), ByteString.EMPTY);
      } else {
        holds.add(hold);
        current.putByHoldId(
            hold.getId(),
            Observation.newBuilder()
                .setRenewalCount(hold.getRenewalCount())
                .setTimeMicros(observedMicros)
                .build());
      }
    }
    if (!current.build().equals(previous)) {
      transaction
          .getWrites()
          .writeRow(CollectionHoldKeys.OBSERVATIONS_KEY, current.build().toByteString());
    }
    return holds;
  }

  /** Such a garbage record could have been collected before {@code hold} began. */
  private boolean precedesCut(CollectionHoldRow hold, long garbageIndex) {
    SelectHeldFilesRequest records = request.getSelectHeldFiles();
    return records.hasGarbagePartition()
        && Integer.compareUnsigned(records.getGarbagePartition(), hold.getGarbageEndIndexesCount())
            < 0
        && Long.compareUnsigned(
                garbageIndex, hold.getGarbageEndIndexes(records.getGarbagePartition()))
            < 0;
  }

  private static boolean coversFile(CollectionHoldRow hold, long fileId) {
    int partition = (int) Long.remainderUnsigned(fileId, Partitioning.MAX_PARTITION_COUNT);
    return partition >= hold.getIdCountsCount()
        || Long.divideUnsigned(fileId, Partitioning.MAX_PARTITION_COUNT)
            <= hold.getIdCounts(partition);
  }
}
