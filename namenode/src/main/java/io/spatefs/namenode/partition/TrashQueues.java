package io.spatefs.namenode.partition;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PartitionHeaderOrBuilder;
import io.spatefs.protocol.wire.TrashChange;
import io.spatefs.protocol.wire.TrashQueue;
import io.spatefs.protocol.wire.TrashRecord;

/**
 * Orders a partition's trash rows by expiry. Each retention has its own queue, so the header tells
 * without a store read whether any row is due.
 */
final class TrashQueues {
  private TrashQueues() {}

  static void applyChange(CommitLog log, TrashChange change, long nowMicros) {
    PartitionHeader.Builder header = log.getHeader();
    if (change.hasTrimmedQueue()) {
      trimQueue(log, change.getTrimmedQueue());
    }
    change
        .getAddedRecordsMap()
        .forEach((seconds, record) -> appendRecord(log, seconds, record, nowMicros));
    // A salvage removes rows without counting them.
    header.setTrashBytes(
        header.getTrashQueuesCount() == 0
            ? 0
            : header.getTrashBytes() + change.getByteDifference());
    if (change.getPurge()) {
      header.setLastPurgeMicros(nowMicros);
    }
  }

  private static void appendRecord(
      CommitLog log, int retentionSeconds, TrashRecord record, long nowMicros) {
    PartitionHeader.Builder header = log.getHeader();
    int position = findPosition(header, retentionSeconds);
    if (position == header.getTrashQueuesCount()) {
      header.addTrashQueues(
          TrashQueue.newBuilder()
              .setRetentionSeconds(retentionSeconds)
              .setStartIndex(header.getTrashRecordCount())
              .setEndIndex(header.getTrashRecordCount())
              .setOldestMicros(nowMicros));
    }
    TrashQueue queue = header.getTrashQueues(position);
    log.append(
        RecordKeys.encodeTrashRecordKey(retentionSeconds, queue.getEndIndex()),
        record.toBuilder().setTimeMicros(nowMicros).build().toByteString());
    header
        .setTrashQueues(position, queue.toBuilder().setEndIndex(queue.getEndIndex() + 1))
        .setTrashRecordCount(header.getTrashRecordCount() + 1);
  }

  private static void trimQueue(CommitLog log, TrashQueue trimmed) {
    PartitionHeader.Builder header = log.getHeader();
    int position = findPosition(header, trimmed.getRetentionSeconds());
    for (long index = header.getTrashQueues(position).getStartIndex();
        index < trimmed.getStartIndex();
        index++) {
      log.append(
          RecordKeys.encodeTrashRecordKey(trimmed.getRetentionSeconds(), index), ByteString.EMPTY);
    }
    // The header may be all that changes.
    log.appendFence();
    if (trimmed.getStartIndex() == trimmed.getEndIndex()) {
      header.removeTrashQueues(position);
    } else {
      header.setTrashQueues(position, trimmed);
    }
  }

  /** Returns the number of queues if none has {@code retentionSeconds}. */
  private static int findPosition(PartitionHeaderOrBuilder header, int retentionSeconds) {
    int position = 0;
    while (position < header.getTrashQueuesCount()
        && header.getTrashQueues(position).getRetentionSeconds() != retentionSeconds) {
      position++;
    }
    return position;
  }
}
