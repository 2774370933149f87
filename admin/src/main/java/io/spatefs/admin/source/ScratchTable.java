package io.spatefs.admin.source;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/** A sorted map in a temporary directory, for data that exceeds memory. Thread-safe. */
final class ScratchTable implements AutoCloseable {
  static {
    RocksDB.loadLibrary();
  }

  private final BloomFilter filter = new BloomFilter();
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final Path directory;
  private final RocksDB database;

  ScratchTable(Path parentDirectory) throws IOException {
    directory = Files.createTempDirectory(parentDirectory, "spate-import-");
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw createFailure(e);
    }
  }

  void putRow(ByteString key, ByteString value) {
    try {
      database.put(writeOptions, key.toByteArray(), value.toByteArray());
    } catch (RocksDBException e) {
      throw createFailure(e);
    }
  }

  @Nullable ByteString findValue(ByteString key) {
    try {
      byte[] value = database.get(key.toByteArray());
      return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
    } catch (RocksDBException e) {
      throw createFailure(e);
    }
  }

  /** Visits the rows that existed at the time of the call and whose keys have {@code prefix}. */
  void scanPrefix(ByteString prefix, BiConsumer<ByteString, ByteString> visitor) {
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seek(prefix.toByteArray()); iterator.isValid(); iterator.next()) {
        ByteString key = UnsafeByteOperations.unsafeWrap(iterator.key());
        if (!key.startsWith(prefix)) {
          break;
        }
        visitor.accept(key, UnsafeByteOperations.unsafeWrap(iterator.value()));
      }
      iterator.status();
    } catch (RocksDBException e) {
      throw createFailure(e);
    }
  }

  private IllegalStateException createFailure(RocksDBException cause) {
    return new IllegalStateException(
        "cannot use temporary directory " + directory + ": " + cause.getMessage(), cause);
  }

  @Override
  public void close() throws IOException {
    database.close();
    writeOptions.close();
    options.close();
    filter.close();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
