package io.spatefs.namenode.ops.collection;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.ListContentRecordsRequest;
import io.spatefs.protocol.wire.PinSet;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.store.ScanPages;

/** Lists a partition's pins and the entries that are due for maintenance. Deletes expired pins. */
public final class ListContentRecords extends ClientOperation {
  private static final int PAGE_SIZE = 100;

  /** The tags of pin sets and of markers are adjacent, so one scan reads both. */
  private static final ByteString START_KEY =
      ByteString.copyFrom(new byte[] {RecordKeys.PIN_SET_TAG});

  private static final ByteString END_KEY =
      ByteString.copyFrom(new byte[] {RecordKeys.MAINTENANCE_TAG + 1});

  public ListContentRecords(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    ByteString startKey = request.getListContentRecords().getStartKey();
    Arguments.require(
        startKey.isEmpty() || RecordKeys.isContentRecordKey(startKey),
        "start_key is not the next_key of a reply");
  }

  @Override
  public boolean isPoll() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ByteString startKey = request.getListContentRecords().getStartKey();
    ReadResult rows =
        transaction
            .getStoreReads()
            .readRows(
                ScanPages.limitScan(Read.newBuilder(), PAGE_SIZE)
                    .setKey(startKey.isEmpty() ? START_KEY : startKey)
                    .setEndKey(END_KEY));
    ListContentRecordsRequest limits = request.getListContentRecords();
    long expiredMicros =
        Math.min(
            transaction.getTimeMicros() - limits.getMinAgeMicros(),
            limits.hasMaxRenewalMicros() ? limits.getMaxRenewalMicros() : Long.MAX_VALUE);
    ContentReply.Builder reply =
        ContentReply.newBuilder()
            .setPartitionCount(transaction.getPartitionCount())
            .setContentRecordsAbsent(startKey.isEmpty() && rows.getKeysCount() == 0);
    for (int index = 0; index < rows.getKeysCount(); index++) {
      ByteString key = rows.getKeys(index);
      if (key.byteAt(0) == RecordKeys.PIN_SET_TAG) {
        PinSet pins = Messages.parse(PinSet.parser(), rows.getValues(index));
        if (pins.getRenewalMicros() > expiredMicros) {
          reply.addAllPins(pins.getPinsList());
          if (pins.hasIncompleteSinceMicros()) {
            // No client can delay the reclamation of all files by more than the lease timeout.
            reply.addIncompleteSinceMicros(
                Math.max(pins.getIncompleteSinceMicros(), expiredMicros));
          }
        } else {
          transaction.getWrites().writeRow(key, ByteString.EMPTY);
        }
      } else if (rows.getValues(index).asReadOnlyByteBuffer().getLong() <= expiredMicros) {
        reply.addMaintainedEntries(decodeKey(transaction, key));
      }
    }
    if (ScanPages.hasMore(rows, PAGE_SIZE)) {
      reply.setNextKey(ScanPages.getNextKey(rows));
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setContent(reply);
  }

  /** Decodes the key of an entry or of its marker. */
  static EntryLocator.Builder decodeKey(Transaction transaction, ByteString key) {
    return EntryLocator.newBuilder()
        .setPartition(transaction.getPartitionIndex())
        .setDirectoryId(RecordKeys.decodeDirectoryId(key))
        .setName(ByteString.copyFrom(RecordKeys.decodeName(key)));
  }
}
