package io.spatefs.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Mutation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The format is internal to RocksDB, so an upgrade of the library could change it. */
class WriteBatchFormatTest {
  private static final int PARTITION = 40_000;

  /** Around the lengths at which a varint grows. */
  private static final int[] LENGTHS = {0, 1, 125, 126, 127, 128, 16_383, 16_384};

  private final Random random = new Random(1);

  /** For the default column family, RocksDB writes shorter tags without an id. It reads both. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void encodesTheSameBytesAsRocksDb(boolean withRanges, @TempDir Path directory)
      throws RocksDBException {
    List<Mutation> mutations = new ArrayList<>();
    Map<ByteString, Mutation> lastByKey =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (int index = 0; index < 300; index++) {
      Mutation.Builder mutation = Mutation.newBuilder().setKey(createBytes());
      switch (random.nextInt(withRanges ? 3 : 2)) {
        case 1 -> mutation.setValue(createBytes());
        case 2 -> mutation.setEndKey(mutation.getKey().concat(createBytes()));
        default -> {}
      }
      mutations.add(mutation.build());
      lastByKey.put(mutation.getKey(), mutation.build());
    }
    try (RocksDB database = RocksDB.open(directory.toString());
        ColumnFamilyHandle table =
            database.createColumnFamily(new ColumnFamilyDescriptor(new byte[] {'t'}))) {
      ByteBuffer records =
          ByteBuffer.allocate(
              mutations.stream().mapToInt(WriteBatchFormat::getMaxRecordBytes).sum());
      for (Mutation mutation : mutations) {
        WriteBatchFormat.putRecord(records, (byte) table.getID(), PARTITION, mutation);
      }
      try (WriteBatch batch =
          WriteBatchFormat.createBatch(records.array(), 0, records.position())) {
        assertThat(batch.data())
            .isEqualTo(encodeWithRocksDb(table, withRanges ? mutations : lastByKey.values()));
      }
    }
  }

  private static byte[] encodeWithRocksDb(ColumnFamilyHandle table, Collection<Mutation> mutations)
      throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      for (Mutation mutation : mutations) {
        byte[] key = RowKeys.encodeKey(PARTITION, mutation.getKey());
        switch (mutation.getChangeCase()) {
          case VALUE -> batch.put(table, key, mutation.getValue().toByteArray());
          case END_KEY ->
              batch.deleteRange(table, key, RowKeys.encodeKey(PARTITION, mutation.getEndKey()));
          case CHANGE_NOT_SET -> batch.delete(table, key);
        }
      }
      return batch.data();
    }
  }

  private ByteString createBytes() {
    byte[] bytes = new byte[LENGTHS[random.nextInt(LENGTHS.length)]];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
