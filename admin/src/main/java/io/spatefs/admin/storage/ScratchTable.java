package io.spatefs.admin.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.store.disk.DurableFiles;
import io.spatefs.store.disk.RocksLibrary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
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
public final class ScratchTable implements AutoCloseable {
  private static final String DIRECTORY_PREFIX = "spate-scratch-";

  // Not static, which would turn a failure into an Error. The fields below need the library.
  {
    RocksLibrary.loadLibrary();
  }

  private final BloomFilter filter = new BloomFilter();
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final Path directory;
  private final RocksDB database;

  /** Deletes the directory after SIGINT or SIGTERM, which skip {@link #close}. */
  private final Thread shutdownHook = new Thread(this::deleteAtExit);

  /** Uses {@code java.io.tmpdir}. */
  public ScratchTable() {
    this(Path.of(System.getProperty("java.io.tmpdir")));
  }

  public ScratchTable(Path parentDirectory) {
    try {
      deleteLeftovers(parentDirectory);
      directory = Files.createTempDirectory(parentDirectory, DIRECTORY_PREFIX);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw createFailure(e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public void putRow(ByteString key, ByteString value) {
    try {
      database.put(writeOptions, key.toByteArray(), value.toByteArray());
    } catch (RocksDBException e) {
      throw createFailure(e);
    }
  }

  public @Nullable ByteString findValue(ByteString key) {
    try {
      byte[] value = database.get(key.toByteArray());
      return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
    } catch (RocksDBException e) {
      throw createFailure(e);
    }
  }

  /** Visits the rows that existed at the time of the call and whose keys have {@code prefix}. */
  public void scanPrefix(ByteString prefix, BiConsumer<ByteString, ByteString> visitor) {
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

  /** Deletes the tables of killed processes. RocksDB creates CURRENT only under its lock. */
  private void deleteLeftovers(Path parentDirectory) throws IOException {
    try (var directories = Files.newDirectoryStream(parentDirectory, DIRECTORY_PREFIX + "*")) {
      for (Path leftover : directories) {
        try {
          if (Files.isDirectory(leftover, LinkOption.NOFOLLOW_LINKS)
              && Files.getOwner(leftover).getName().equals(System.getProperty("user.name"))
              && Files.exists(leftover.resolve("CURRENT"))) {
            RocksDB.destroyDB(leftover.toString(), options);
          }
        } catch (RocksDBException | NoSuchFileException _) {
          // A running process has locked the table, or has just deleted it.
        }
      }
    }
  }

  private void deleteAtExit() {
    try {
      // RocksDB goes on creating files under the old path, which fails after the rename.
      DurableFiles.deleteDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    // Without CURRENT, no other process deletes the unlocked table at the same time.
    Files.delete(directory.resolve("CURRENT"));
    database.close();
    writeOptions.close();
    options.close();
    filter.close();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
