package io.spatefs.store.disk;

import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.store.PartitionRules;
import java.nio.ByteBuffer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The mutations of one table of one partition that RocksDB has not seen yet. Thread-safe.
 *
 * <p>A memtable insert at a random partition misses the CPU cache on every level of the skip list.
 * Inserting dozens of one partition's rows together pays those misses once.
 */
final class MutationBuffer {
  private static final WriteOptions WRITE_OPTIONS = new WriteOptions().setDisableWAL(true);

  private final RocksDB database;
  private final byte columnFamilyId;
  private final int partition;
  private final ByteBuffer storage;

  /** The storage, or a larger buffer while a commit does not fit. */
  private ByteBuffer records;

  MutationBuffer(RocksDB database, ColumnFamilyHandle table, int partition, ByteBuffer storage) {
    this.database = database;
    this.columnFamilyId = (byte) table.getID();
    this.partition = partition;
    this.storage = storage;
    this.records = storage;
  }

  /** Adds the mutations that {@code commit} has for {@code table}. They are written atomically. */
  synchronized void addCommit(Commit commit, int table) throws RocksDBException {
    int previousSize = records.position();
    for (int i = 0; i < commit.getMutationsCount(); i++) {
      if (commit.getMutations(i).getTableValue() == table) {
        addMutation(commit.getMutations(i));
      }
    }
    // Write now if another such commit would not fit.
    if (2 * records.position() - previousSize > storage.capacity()
        || records.capacity() > storage.capacity()) {
      writeToDatabase();
    }
  }

  private void addMutation(Mutation mutation) {
    if (mutation.hasEndKey()
        && PartitionRules.isEmptyRange(mutation.getKey(), mutation.getEndKey())) {
      return;
    }
    int requiredBytes = records.position() + WriteBatchFormat.getMaxRecordBytes(mutation);
    if (requiredBytes > records.capacity()) {
      records = ByteBuffer.allocate(requiredBytes + requiredBytes / 4).put(records.flip());
    }
    WriteBatchFormat.putRecord(records, columnFamilyId, partition, mutation);
  }

  /** Must precede every read of this table and partition. */
  synchronized void writeToDatabase() throws RocksDBException {
    if (records.position() > 0) {
      try (WriteBatch batch =
          WriteBatchFormat.createBatch(
              records.array(), records.arrayOffset(), records.position())) {
        database.write(WRITE_OPTIONS, batch);
      }
      records = storage.clear();
    }
  }
}
