package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PartitionHeader;

/** Removes the garbage records that a collector has processed, and returns the next ones. */
final class CollectGarbage extends ClientTask {
  private static final int PAGE_SIZE = 250;

  private final UncachedRead pageRead = new UncachedRead(this);
  private long pageStartIndex = -1;

  CollectGarbage(ClientCall call) {
    super(call);
    Permissions.require(principal.superuser());
  }

  @Override
  ClientReply.Builder execute() {
    CommitLog log = getPartition().getLog();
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
    for (long index = header.getGarbageStartIndex(); index < startIndex; index++) {
      requireDurable(log.append(RecordKeys.encodeGarbageKey(index), ByteString.EMPTY));
    }
    header.setGarbageStartIndex(startIndex);
    return ClientReply.newBuilder().setContent(reply);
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
