package io.spatefs.namenode.ops.collection;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.ExtentChecksums;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.store.ScanPages;

/** Lists those of a page of a partition's entries that may lack checksums. */
public final class ListUnchecksummedFiles extends ClientOperation {
  private static final int PAGE_SIZE = 1000;
  private static final ByteString START_KEY =
      ByteString.copyFrom(new byte[] {RecordKeys.ENTRY_TAG});
  private static final ByteString END_KEY =
      ByteString.copyFrom(new byte[] {RecordKeys.ENTRY_TAG + 1});

  private final ByteString startKey;

  public ListUnchecksummedFiles(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    ByteString requestedKey = request.getListContentRecords().getStartKey();
    startKey = requestedKey.isEmpty() ? START_KEY : requestedKey;
    Arguments.require(startKey.startsWith(START_KEY), "start_key is not the next_key of a reply");
  }

  @Override
  public boolean isPoll() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ReadResult rows =
        transaction
            .getStoreReads()
            .readRows(
                ScanPages.limitScan(Read.newBuilder(), PAGE_SIZE)
                    .setKey(startKey)
                    .setEndKey(END_KEY));
    ContentReply.Builder reply =
        ContentReply.newBuilder().setPartitionCount(transaction.getPartitionCount());
    for (int index = 0; index < rows.getKeysCount(); index++) {
      EntryRow entry = Messages.parse(EntryRow.parser(), rows.getValues(index));
      if (entry.getContent().getExtentsList().stream()
          .anyMatch(ExtentChecksums::mayLackChecksums)) {
        reply.addMaintainedEntries(ListContentRecords.decodeKey(transaction, rows.getKeys(index)));
      }
    }
    if (ScanPages.hasMore(rows, PAGE_SIZE)) {
      reply.setNextKey(ScanPages.getNextKey(rows));
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setContent(reply);
  }
}
