package io.spatefs.admin.storage;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.store.ScanPages;
import io.spatefs.store.StoreAdmin;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** Recently committed rows, for small ranges. Each page may be of a different state. */
public final class LiveRows implements NamespaceRows {
  private static final int PAGE_ROWS = 8192;

  private final StoreAdmin store;

  private final Map<Integer, Long> minEpochs = new ConcurrentHashMap<>();

  public LiveRows(StoreAdmin store) {
    this.store = store;
  }

  /** Makes later reads of {@code partition} see all that was committed before {@code epoch}. */
  void requireEpoch(int partition, long epoch) {
    minEpochs.put(partition, epoch);
  }

  @Override
  public int getPartitionCount() {
    return store.getPartitionCount();
  }

  @Override
  public ByteString readHeader(int partition) {
    return readState(partition).getHeader();
  }

  @Override
  public void scanRows(int partition, KeyRange range, BiConsumer<ByteString, ByteString> visitor) {
    Read.Builder read =
        ScanPages.limitScan(Read.newBuilder(), PAGE_ROWS)
            .setPartition(partition)
            .setKey(range.start())
            .setEndKey(range.end());
    while (true) {
      ReadResult rows = readPage(read);
      for (int index = 0; index < rows.getKeysCount(); index++) {
        visitor.accept(rows.getKeys(index), rows.getValues(index));
      }
      if (!ScanPages.hasMore(rows, PAGE_ROWS)) {
        return;
      }
      read.setKey(ScanPages.getNextKey(rows));
    }
  }

  private ReadResult readPage(Read.Builder read) {
    int partition = read.getPartition();
    ReadResult rows;
    do {
      PartitionState state = readState(partition);
      read.setEpoch(state.getEpoch()).setMinSequence(state.getSequence());
      rows =
          store
              .executeOperation(StoreOperation.newBuilder().setPartition(partition).setRead(read))
              .getRows();
    } while (rows.getFenced());
    return rows;
  }

  private PartitionState readState(int partition) {
    PartitionState state;
    do {
      state = store.readState(partition);
    } while (state.getEpoch() < minEpochs.getOrDefault(partition, 0L));
    return state;
  }
}
