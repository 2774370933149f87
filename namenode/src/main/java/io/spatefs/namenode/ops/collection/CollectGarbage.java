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
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PartitionHeaderOrBuilder;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Removes the garbage records that a collector has processed, or queues them again, and returns the
 * next ones. With {@code page_keys}, it deletes those extent pages instead.
 */
public final class CollectGarbage extends ClientOperation {
  private static final int PAGE_SIZE = 1000;

  /** Most records of a pass's first page may be too recent, and are read in vain. */
  private static final int FIRST_PAGE_SIZE = 100;

  /** A page is stored as an outcome, and again if its records are deferred. */
  private static final int PAGE_BYTES = 1 << 20;

  public CollectGarbage(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
  }

  @Override
  public boolean isPoll() {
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
    long startIndex =
        Math.max(header.getGarbageStartIndex(), request.getCollectGarbage().getCollectedEndIndex());
    Arguments.require(
        startIndex
            <= Math.min(header.getGarbageEndIndex(), header.getGarbageStartIndex() + PAGE_SIZE),
        "collected_end_index is past the records that were returned");
    ContentReply.Builder reply = ContentReply.newBuilder();
    if (startIndex < header.getGarbageEndIndex()) {
      readPage(transaction, startIndex, reply);
    }
    for (Garbage garbage : readDeferredRecords(transaction, startIndex)) {
      // A record that was returned early, for a purged one behind it, keeps its age.
      boolean early =
          !garbage.getPurged()
              && garbage.getTimestampMicros() > request.getCollectGarbage().getMaxTimestampMicros();
      transaction
          .getWrites()
          .addGarbage(early ? garbage : garbage.toBuilder().clearTimestampMicros().build());
    }
    if (startIndex > header.getGarbageStartIndex()) {
      transaction.getWrites().removeGarbageBefore(startIndex);
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setContent(reply);
  }

  /** Returns the deferred records that no other request has removed yet. */
  private List<Garbage> readDeferredRecords(Transaction transaction, long endIndex) {
    long startIndex = transaction.getHeader().getGarbageStartIndex();
    Set<ByteString> keys =
        request.getCollectGarbage().getDeferredIndexesList().stream()
            .filter(index -> index >= startIndex && index < endIndex)
            .map(RecordKeys::encodeGarbageKey)
            .collect(Collectors.toSet());
    if (keys.isEmpty()) {
      return List.of();
    }
    long requestedEndIndex = request.getCollectGarbage().getCollectedEndIndex();
    ReadResult rows =
        transaction
            .getStoreReads()
            .readRows(
                Read.newBuilder()
                    .setKey(RecordKeys.encodeGarbageKey(Math.max(0, requestedEndIndex - PAGE_SIZE)))
                    .setEndKey(RecordKeys.encodeGarbageKey(requestedEndIndex))
                    .setLimit(PAGE_SIZE));
    return IntStream.range(0, rows.getKeysCount())
        .filter(row -> keys.contains(rows.getKeys(row)))
        .mapToObj(row -> Messages.parse(Garbage.parser(), rows.getValues(row)))
        .toList();
  }

  private void readPage(Transaction transaction, long startIndex, ContentReply.Builder reply) {
    int limit =
        request.getCollectGarbage().getCollectedEndIndex() == 0 ? FIRST_PAGE_SIZE : PAGE_SIZE;
    long maxMicros = request.getCollectGarbage().getMaxTimestampMicros();
    long byteCount = 0;
    for (ByteString value :
        transaction
            .getStoreReads()
            .readRows(
                Read.newBuilder()
                    .setKey(RecordKeys.encodeGarbageKey(startIndex))
                    .setEndKey(RecordKeys.encodeGarbageKey(startIndex + limit))
                    .setLimit(limit)
                    .setMaxBytes(PAGE_BYTES))
            .getValuesList()) {
      Garbage garbage = Messages.parse(Garbage.parser(), value);
      boolean precedesPurge =
          startIndex + reply.getGarbageCount() < request.getCollectGarbage().getPurgedEndIndex();
      if ((garbage.getTimestampMicros() > maxMicros && !precedesPurge) || byteCount >= PAGE_BYTES) {
        return;
      }
      byteCount += value.size();
      reply.addGarbage(garbage).setGarbageEndIndex(startIndex + reply.getGarbageCount());
    }
  }
}
