package io.spatefs.namenode.ops;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectGarbageRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PartitionHeaderOrBuilder;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import java.util.List;

/**
 * Removes the garbage records that a collector has processed, and returns the next ones. With
 * {@code page_keys}, it deletes those extent pages instead.
 */
final class CollectGarbage extends ClientOperation {
  private static final int MAX_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  CollectGarbage(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
  }

  @Override
  public boolean isIdempotent() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    if (request.getCollectGarbage().getPageKeysCount() > 0) {
      for (ByteString key : request.getCollectGarbage().getPageKeysList()) {
        transaction.getWrites().writeRow(RecordKeys.encodePageKey(key), ByteString.EMPTY);
      }
      return ClientReply.newBuilder().setStatus(Status.OK);
    }
    PartitionHeaderOrBuilder header = transaction.getHeader();
    CollectGarbageRequest arguments = request.getCollectGarbage();
    long removalCount = header.getGarbageStartIndex() + header.getGarbageGapCount();
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.OK);
    ContentReply.Builder page =
        reply
            .getContentBuilder()
            .setGarbageRemovalCount(removalCount + arguments.getCollectedIndexesCount());
    if (arguments.hasExpectedRemovalCount()
        && arguments.getExpectedRemovalCount() != removalCount) {
      return reply.setContent(ContentReply.newBuilder().setResult(ContentReply.Result.CONFLICT));
    }
    List<Long> indexes = arguments.getCollectedIndexesList();
    if (!indexes.isEmpty()) {
      Arguments.require(
          arguments.hasExpectedRemovalCount()
              && Comparators.isInStrictOrder(indexes, Long::compare)
              && indexes.getFirst() >= header.getGarbageStartIndex()
              && indexes.getLast() < header.getGarbageEndIndex()
              && arguments.getCollectedEndIndex() <= page.getGarbageRemovalCount(),
          "collected_indexes and collected_end_index do not match the records that were returned");
      transaction.getWrites().removeGarbage(arguments);
    }
    long startIndex = Math.max(header.getGarbageStartIndex(), arguments.getStartIndex());
    if (getLimit() > 0 && startIndex < header.getGarbageEndIndex()) {
      readPage(transaction, startIndex, removalCount, page);
    }
    return reply;
  }

  private int getLimit() {
    CollectGarbageRequest arguments = request.getCollectGarbage();
    return arguments.hasLimit() ? Math.min(MAX_PAGE_SIZE, arguments.getLimit()) : MAX_PAGE_SIZE;
  }

  private void readPage(
      Transaction transaction, long startIndex, long removalCount, ContentReply.Builder page) {
    int limit = getLimit();
    ReadResult rows =
        transaction.readRows(
            Read.newBuilder()
                .setKey(RecordKeys.encodeGarbageKey(startIndex))
                // A concurrent removal changes this key, so the next run reads again.
                .setEndKey(RecordKeys.encodeGarbageKey(Long.MAX_VALUE - removalCount))
                .setLimit(limit)
                .setMaxBytes(MAX_PAGE_BYTES));
    for (int row = 0; row < rows.getKeysCount(); row++) {
      Garbage garbage = Messages.parse(Garbage.parser(), rows.getValues(row));
      if (garbage.getTimestampMicros() > request.getCollectGarbage().getMaxTimestampMicros()) {
        return;
      }
      page.addGarbage(garbage).addGarbageIndexes(RecordKeys.decodeGarbageIndex(rows.getKeys(row)));
    }
    page.setHasMoreGarbage(rows.getKeysCount() == limit || rows.getTruncated());
  }
}
