package io.spatefs.store.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Builds one compressed RocksDB table file, which replicas ingest without rewriting it. */
public final class TableFileWriter implements AutoCloseable {
  private static final RocksOptions ROCKS_OPTIONS = new RocksOptions(0, 1);
  private static final EnvOptions ENV_OPTIONS = new EnvOptions();
  private static final Options FILE_OPTIONS =
      new Options(
          ROCKS_OPTIONS.getDatabaseOptions(), ROCKS_OPTIONS.getTableOptions(Table.NAMESPACE));

  private final int partition;
  private final Path file;
  private final SstFileWriter writer;

  public TableFileWriter(int partition) {
    this.partition = partition;
    try {
      file = Files.createTempFile("spate-load-", ".sst");
      writer = new SstFileWriter(ENV_OPTIONS, FILE_OPTIONS);
      writer.open(file.toString());
    } catch (IOException | RocksDBException e) {
      throw new StoreException("cannot create a temporary table file", e);
    }
  }

  /** Returns why RocksDB cannot read {@code content}, or null if all its checksums are valid. */
  public static @Nullable String findCorruption(ByteString content, Path scratchDirectory)
      throws IOException {
    Path file =
        Files.write(
            scratchDirectory.resolve("verify-" + Thread.currentThread().threadId()),
            content.toByteArray());
    try {
      TableFileReader.verifyChecksums(file, /* direct= */ false);
      return null;
    } catch (RocksDBException e) {
      return "invalid table file: " + e.getMessage();
    } finally {
      Files.delete(file);
    }
  }

  /** Adds a row whose {@code key} is greater than all earlier ones. */
  public void addRow(ByteString key, ByteString value) {
    try {
      writer.put(RowKeys.encodeKey(partition, key), value.toByteArray());
    } catch (RocksDBException e) {
      throw new StoreException("cannot add a row to " + file, e);
    }
  }

  /** Completes the file and returns its content. */
  public ByteString finishFile() {
    try {
      writer.finish();
      return UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file));
    } catch (IOException | RocksDBException e) {
      throw new StoreException("cannot write " + file, e);
    }
  }

  @Override
  public void close() {
    writer.close();
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
