package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.ReadResult;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Removes the garbage records that a collector has processed, or queues them again, and returns the
 * next ones. With {@code page_keys}, it deletes those extent pages instead.
 */
final class CollectGarbage extends ClientTask {
  private static final int PAGE_SIZE = 100;

  private final UncachedRead pageRead = new UncachedRead(this);
  private final UncachedRead deferredRead = new UncachedRead(this);
  private long pageStartIndex = -1;

  CollectGarbage(ClientCall call) {
    super(call);
    Permissions.require(principal.superuser());
  }

  @Override
  ClientReply.Builder execute() {
    CommitLog log = getPartition().getLog();
    if (request.getContent().getPageKeysCount() > 0) {
      for (ByteString key : request.getContent().getPageKeysList()) {
        requireDurable(log.append(RecordKeys.encodePageKey(key), ByteString.EMPTY));
      }
      return ClientReply.newBuilder();
    }
    PartitionHeader.Builder header = log.getHeader();
    long startIndex =
        Math.max(header.getGarbageStartIndex(), request.getContent().getCollectedEndIndex());
    requireArgument(
        startIndex
            <= Math.min(header.getGarbageEndIndex(), header.getGarbageStartIndex() + PAGE_SIZE),
        "collected_end_index is past the records that were returned");
    ContentReply.Builder reply = ContentReply.newBuilder();
    if (startIndex < header.getGarbageEndIndex()) {
      readPage(log, startIndex, reply);
    }
    for (Garbage garbage : readDeferredRecords(log, startIndex)) {
      Contents.appendGarbage(log, garbage.toBuilder(), instance.clock.readMicros());
    }
    for (long index = header.getGarbageStartIndex(); index < startIndex; index++) {
      requireDurable(log.append(RecordKeys.encodeGarbageKey(index), ByteString.EMPTY));
    }
    header.setGarbageStartIndex(startIndex);
    return ClientReply.newBuilder().setContent(reply);
  }

  /** Returns the deferred records that no other request has removed yet. */
  private List<Garbage> readDeferredRecords(CommitLog log, long endIndex) {
    long startIndex = log.getHeader().getGarbageStartIndex();
    Set<ByteString> keys =
        request.getContent().getDeferredIndexesList().stream()
            .filter(index -> index >= startIndex && index < endIndex)
            .map(RecordKeys::encodeGarbageKey)
            .collect(Collectors.toSet());
    if (keys.isEmpty()) {
      return List.of();
    }
    long requestedEndIndex = request.getContent().getCollectedEndIndex();
    ReadResult rows =
        deferredRead.awaitRows(
            log.createRead(RecordKeys.encodeGarbageKey(Math.max(0, requestedEndIndex - PAGE_SIZE)))
                .setEndKey(RecordKeys.encodeGarbageKey(requestedEndIndex))
                .setLimit(PAGE_SIZE));
    return IntStream.range(0, rows.getKeysCount())
        .filter(row -> keys.contains(rows.getKeys(row)))
        .mapToObj(row -> Messages.parse(Garbage.parser(), rows.getValues(row)))
        .toList();
  }

  private void readPage(CommitLog log, long startIndex, ContentReply.Builder reply) {
    if (pageStartIndex != startIndex) {
      pageStartIndex = startIndex;
      pageRead.reset();
    }
    long maxMicros = instance.clock.readMicros() - request.getContent().getMinAgeMicros();
    for (ByteString value :
        pageRead.awaitValues(
            log.createRead(RecordKeys.encodeGarbageKey(startIndex))
                .setEndKey(RecordKeys.encodeGarbageKey(log.getHeader().getGarbageEndIndex()))
                .setLimit(PAGE_SIZE))) {
      Garbage garbage = Messages.parse(Garbage.parser(), value);
      if (garbage.getTimestampMicros() > maxMicros) {
        return;
      }
      reply.addGarbage(garbage).setGarbageEndIndex(startIndex + reply.getGarbageCount());
    }
  }
}
