package io.spatefs.store.disk;

import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Verifies table files, and decodes them for a store that cannot ingest them. */
public final class TableFileReader {
  /** Only a reader with the filter policy verifies the partitions of a file's filter. */
  private static final RocksOptions ROCKS_OPTIONS = new RocksOptions(0, 1);

  private TableFileReader() {}

  /** Throws if a block of {@code file} does not match its checksum. Bypasses all caches. */
  public static void verifyFile(Path file) throws IOException {
    try {
      verifyChecksums(file, DirectFiles.supportsDirectReads(file));
    } catch (RocksDBException e) {
      throw new IOException("cannot verify " + file + ": " + e.getMessage(), e);
    }
  }

  static void verifyChecksums(Path file, boolean direct) throws RocksDBException {
    try (Options options =
            new Options(
                    ROCKS_OPTIONS.getDatabaseOptions(),
                    ROCKS_OPTIONS.getTableOptions(Table.NAMESPACE))
                .setUseDirectReads(direct);
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    }
  }

  /** Returns an ordinary commit that has the effect of {@code ingest}. */
  public static Commit expandIngest(StoreOperation.Ingest ingest) {
    Commit.Builder commit = ingest.getCommit().toBuilder();

    try {
      Path file = Files.createTempFile("spate-ingest-", ".sst");
      try (Options options = new Options();
          ReadOptions readOptions = new ReadOptions();
          SstFileReader reader = new SstFileReader(options)) {
        reader.open(Files.write(file, ingest.getTableFile().toByteArray()).toString());
        try (SstFileReaderIterator rows = reader.newIterator(readOptions)) {
          for (rows.seekToFirst(); rows.isValid(); rows.next()) {
            commit.addMutations(
                Mutation.newBuilder()
                    .setTable(ingest.getTable())
                    .setKey(RowKeys.decodeKey(rows.key()))
                    .setValue(UnsafeByteOperations.unsafeWrap(rows.value())));
          }
          rows.status();
        }
      } finally {
        Files.delete(file);
      }
    } catch (IOException | RocksDBException e) {
      throw new StoreException("cannot read a table file of partition " + commit.getPartition(), e);
    }
    return commit.build();
  }
}
