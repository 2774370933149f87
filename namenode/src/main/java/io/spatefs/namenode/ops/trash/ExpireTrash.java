package io.spatefs.namenode.ops.trash;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.Trash;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ExpireTrashRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.TrashQueue;
import io.spatefs.protocol.wire.TrashRecord;
import io.spatefs.protocol.wire.TrashReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Removes the first due records of one trash queue with their rows, whose contents become garbage.
 */
public final class ExpireTrash extends ClientOperation {
  /** These bound a commit. Its last record may exceed them, by the rows of one earlier commit. */
  private static final int MAX_ROW_COUNT = 256;

  private static final int MAX_WRITTEN_BYTES = 1 << 20;
  private static final int TYPICAL_KEY_BYTES = 64;

  public ExpireTrash(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    Arguments.require(
        request.getExpireTrash().getDefaultRetentionMicros() >= 0,
        "default_retention_micros must not be negative");
  }

  @Override
  public boolean isPoll() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    // After a time repair, the time of an earlier request would select every row.
    ExpireTrashRequest limits =
        request.getExpireTrash().toBuilder()
            .setTimeMicros(
                Math.min(request.getExpireTrash().getTimeMicros(), transaction.getTimeMicros()))
            .build();
    Optional<TrashQueue> queue = TrashRows.findDueQueue(transaction.getHeader(), limits);
    queue.ifPresent(due -> expireRecords(transaction, due, limits));
    return ClientReply.newBuilder()
        .setStatus(Status.OK)
        .setTrash(TrashReply.newBuilder().setHasMore(queue.isPresent()));
  }

  private static void expireRecords(
      Transaction transaction, TrashQueue queue, ExpireTrashRequest limits) {
    TrashQueue.Builder trimmed = queue.toBuilder();
    List<TrashRecord> records = new ArrayList<>();
    int rowCount = 0;
    for (ByteString value : readRecords(transaction, queue)) {
      TrashRecord record = Messages.parse(TrashRecord.parser(), value);
      if (rowCount >= MAX_ROW_COUNT) {
        break;
      }
      if (record.getTimeMicros() > TrashRows.getMaxTimeMicros(queue, limits)) {
        if (records.isEmpty()) {
          trimmed.setOldestMicros(record.getTimeMicros());
        }
        break;
      }
      records.add(record);
      rowCount += record.getKeysWithContentsCount() + record.getOtherKeysCount();
    }
    List<ByteString> keysWithContents = new ArrayList<>();
    for (TrashRecord record : records) {
      record.getOtherKeysList().forEach(key -> Trash.lockRow(transaction, key));
      record.getKeysWithContentsList().forEach(key -> Trash.lockRow(transaction, key));
      keysWithContents.addAll(record.getKeysWithContentsList());
    }
    transaction.forEachInParallel(keysWithContents, key -> Trash.findRow(transaction, key));
    WriteSet writes = transaction.getWrites();
    long byteCount = 0;
    for (TrashRecord record : records) {
      if (byteCount >= MAX_WRITTEN_BYTES) {
        break;
      }
      record.getOtherKeysList().forEach(key -> writes.writeRow(key, ByteString.EMPTY));
      for (ByteString key : record.getKeysWithContentsList()) {
        Trash.StoredRow stored = Trash.findRow(transaction, key);
        if (stored != null) {
          Trash.discardRow(writes, stored, limits.getPurge());
          byteCount += stored.row().getEntry().getContent().getSerializedSize();
        }
      }
      trimmed.setStartIndex(trimmed.getStartIndex() + 1);
    }
    writes.getTrashChangeBuilder().setTrimmedQueue(trimmed);
  }

  private static List<ByteString> readRecords(Transaction transaction, TrashQueue queue) {
    int seconds = queue.getRetentionSeconds();
    // The read does not depend on end_index, so later deletions do not repeat it.
    List<ByteString> values =
        transaction
            .getStoreReads()
            .readRows(
                Read.newBuilder()
                    .setKey(RecordKeys.encodeTrashRecordKey(seconds, queue.getStartIndex()))
                    .setEndKey(
                        RecordKeys.encodeTrashRecordKey(
                            seconds, queue.getStartIndex() + MAX_ROW_COUNT))
                    .setLimit(MAX_ROW_COUNT)
                    .setMaxBytes(MAX_ROW_COUNT * TYPICAL_KEY_BYTES))
            .getValuesList();
    Arguments.require(
        !values.isEmpty(), "the trash queue has no record at its start_index; run spate fsck");
    return values;
  }
}
