package io.spatefs.namenode.ownership;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Read;
import io.spatefs.store.ScanPages;
import java.util.List;
import java.util.function.Consumer;

/** Reads the pending records of a claimed partition from the store, in key order. */
final class PendingRecordReader {
  private static final int MAX_RECORDS_PER_READ = 1000;

  private final Environment environment;
  private final int partition;
  private final long epoch;
  private ByteString nextKey = RecordKeys.PENDING_START;

  /** If {@code fenced}, the partition has a later epoch. */
  record RecordPage(List<PendingRecord> records, boolean hasMore, boolean fenced) {}

  PendingRecordReader(Environment environment, int partition, long epoch) {
    this.environment = environment;
    this.partition = partition;
    this.epoch = epoch;
  }

  void readPage(boolean urgent, Consumer<RecordPage> callback) {
    int limit = Math.min(MAX_RECORDS_PER_READ, environment.options().nameScanSize());
    environment.meter().recordStoreRead();
    environment
        .store()
        .read(
            ScanPages.limitScan(Read.newBuilder(), limit)
                .setPartition(partition)
                .setEpoch(epoch)
                .setKey(nextKey)
                .setEndKey(RecordKeys.PENDING_END)
                .setUrgent(urgent)
                .build(),
            result -> {
              boolean hasMore = ScanPages.hasMore(result, limit);
              if (hasMore) {
                nextKey = Name.decode(result.getKeysList().getLast()).getSuccessor().encode();
              }
              List<PendingRecord> records =
                  result.getValuesList().stream()
                      .map(value -> Messages.parse(PendingRecord.parser(), value))
                      .toList();
              callback.accept(new RecordPage(records, hasMore, result.getFenced()));
            });
  }
}
