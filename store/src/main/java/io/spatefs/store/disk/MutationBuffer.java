package io.spatefs.store.disk;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.store.PartitionRules;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The mutations of one table of one partition that RocksDB has not seen yet. Thread-safe.
 *
 * <p>A memtable insert at a random partition misses the CPU cache on every level of the skip list.
 * Inserting dozens of one partition's rows together pays those misses once.
 *
 * <p>The buffer is a serialized {@link WriteBatch}, the record format of RocksDB's write-ahead log,
 * so that writing it needs no native call per row.
 */
final class MutationBuffer {
  /** An unused sequence number, and the record count. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private static final byte DELETE_TAG = 0x4;
  private static final byte PUT_TAG = 0x5;
  private static final byte DELETE_RANGE_TAG = 0xE;

  /** A tag, three varints and two key prefixes. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 20;

  private static final byte[] EMPTY = new byte[0];
  private static final WriteOptions WRITE_OPTIONS = new WriteOptions().setDisableWAL(true);

  private final RocksDB database;
  private final int columnFamilyId;
  private final int partition;
  private final int capacityBytes;
  private byte[] bytes = EMPTY;
  private int size = HEADER_BYTES;
  private int recordCount;

  MutationBuffer(RocksDB database, int columnFamilyId, int partition, int capacityBytes) {
    this.database = database;
    this.columnFamilyId = columnFamilyId;
    this.partition = partition;
    this.capacityBytes = capacityBytes;
  }

  /** Adds the mutations that {@code commit} has for {@code table}. They are written atomically. */
  synchronized void addCommit(Commit commit, int table) throws RocksDBException {
    int previousSize = size;
    for (int i = 0; i < commit.getMutationsCount(); i++) {
      if (commit.getMutations(i).getTableValue() == table) {
        addMutation(commit.getMutations(i));
      }
    }
    // Write now if another such commit would not fit.
    if (size + (size - previousSize) > capacityBytes) {
      writeToDatabase();
    }
  }

  private void addMutation(Mutation mutation) {
    if (mutation.hasEndKey()
        && PartitionRules.isEmptyRange(mutation.getKey(), mutation.getEndKey())) {
      return;
    }
    int requiredBytes =
        size
            + MAX_RECORD_OVERHEAD_BYTES
            + mutation.getKey().size()
            + mutation.getValue().size()
            + mutation.getEndKey().size();
    if (requiredBytes > bytes.length) {
      bytes =
          Arrays.copyOf(
              bytes,
              requiredBytes > capacityBytes
                  ? requiredBytes + requiredBytes / 4
                  : Math.min(2 * requiredBytes, capacityBytes));
    }
    bytes[size++] =
        switch (mutation.getChangeCase()) {
          case VALUE -> PUT_TAG;
          case END_KEY -> DELETE_RANGE_TAG;
          case CHANGE_NOT_SET -> DELETE_TAG;
        };
    addVarint(columnFamilyId);
    addKey(mutation.getKey());
    if (mutation.hasValue()) {
      addVarint(mutation.getValue().size());
      mutation.getValue().copyTo(bytes, size);
      size += mutation.getValue().size();
    } else if (mutation.hasEndKey()) {
      addKey(mutation.getEndKey());
    }
    recordCount++;
  }

  private void addKey(ByteString key) {
    addVarint(RowKeys.getEncodedSize(key));
    RowKeys.encodeKey(partition, key, bytes, size);
    size += RowKeys.getEncodedSize(key);
  }

  private void addVarint(int value) {
    int remainder = value;
    for (; remainder > 0x7F; remainder >>>= 7) {
      bytes[size++] = (byte) (remainder | 0x80);
    }
    bytes[size++] = (byte) remainder;
  }

  /** Must precede every read of this table and partition. */
  synchronized void writeToDatabase() throws RocksDBException {
    if (recordCount == 0) {
      return;
    }
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, recordCount);
    try (WriteBatch batch = new WriteBatch(Arrays.copyOf(bytes, size))) {
      database.write(WRITE_OPTIONS, batch);
    }
    size = HEADER_BYTES;
    recordCount = 0;
    if (bytes.length > 2 * capacityBytes) {
      bytes = EMPTY;
    }
  }
}
