package io.spatefs.namenode.ops.entry;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.PageBuffer;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads the immutable pages of a file's extents, from any partition. */
public final class ExtentPages {
  private ExtentPages() {}

  /** Starts a change of {@code file}, whose methods may suspend the transaction. */
  public static ContentChange startChange(
      Transaction transaction, EntryLocation location, EntryRow file) {
    return new ContentChange(
        file,
        new PageBuffer(
            pages -> readPages(transaction, location, pages),
            transaction.getPartitionIndex(),
            transaction.getSecureRandom()));
  }

  /** Returns the row with {@code key} in the transaction's partition, as a peer's reply. */
  public static PartitionReply.Builder readRow(Transaction transaction, ByteString key) {
    List<ByteString> values =
        transaction.getStoreReads().readRows(Read.newBuilder().setKey(key)).getValuesList();
    if (values.isEmpty()) {
      throw new OperationException(Status.NOT_FOUND, "the page of extents has been collected");
    }
    return PartitionReply.newBuilder().setStatus(Status.OK).setRow(values.getFirst());
  }

  public static PartitionRequest createReadRequest(PageReference page) {
    return PartitionRequest.newBuilder()
        .setPartition(page.getPartition())
        .setReadRow(RecordKeys.encodePageKey(page.getKey()))
        .build();
  }

  private static List<ExtentPage> readPages(
      Transaction transaction, EntryLocation location, List<PageReference> references) {
    Map<ByteString, ByteString> values = new HashMap<>();
    List<PartitionRequest> requests = new ArrayList<>();
    for (PageReference reference : references) {
      ByteString key = RecordKeys.encodePageKey(reference.getKey());
      if (values.computeIfAbsent(key, transaction.getImmutableRowCache()::get) == null) {
        requests.add(createReadRequest(reference));
      }
    }
    if (!requests.isEmpty()) {
      // Without the lock, other writers could replace the pages faster than this one reads them.
      transaction.getLocks().lockEntry(location.directory(), location.name());
      List<PartitionReply> replies = transaction.getCalls().callAll(requests);
      for (int index = 0; index < requests.size(); index++) {
        PartitionReply reply = replies.get(index);
        Arguments.require(
            reply.getStatus() == Status.OK,
            "a page of the file's extents could not be read: " + reply.getStatus());
        values.put(requests.get(index).getReadRow(), reply.getRow());
      }
    }
    return references.stream()
        .map(
            reference ->
                Messages.parse(
                    ExtentPage.parser(),
                    Objects.requireNonNull(
                        values.get(RecordKeys.encodePageKey(reference.getKey())))))
        .toList();
  }
}
