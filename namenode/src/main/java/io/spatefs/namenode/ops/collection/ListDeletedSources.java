package io.spatefs.namenode.ops.collection;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.TrashReply;
import io.spatefs.store.ScanPages;

/** Returns a page of the owned sources that the collector will delete for one partition. */
public final class ListDeletedSources extends ClientOperation {
  private static final int PAGE_SIZE = 1024;

  private final ByteString startKey;

  public ListDeletedSources(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    startKey = request.getListTrash().getStartKey();
    Arguments.require(
        !startKey.isEmpty() && TrashRows.DELETED_SOURCE_TAGS.contains(startKey.byteAt(0)),
        "start_key must start with the tag of trash rows or of garbage");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ReadResult rows =
        transaction.readRows(
            ScanPages.limitScan(Read.newBuilder(), PAGE_SIZE)
                .setKey(startKey)
                .setEndKey(ByteString.copyFrom(new byte[] {(byte) (startKey.byteAt(0) + 1)})));
    TrashReply.Builder reply = TrashReply.newBuilder();
    for (int index = 0; index < rows.getKeysCount(); index++) {
      reply.addAllSourcePaths(TrashRows.listOwnedPaths(rows.getKeys(index), rows.getValues(index)));
    }
    if (ScanPages.hasMore(rows, PAGE_SIZE)) {
      reply.setNextKey(ScanPages.getNextKey(rows));
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setTrash(reply);
  }
}
