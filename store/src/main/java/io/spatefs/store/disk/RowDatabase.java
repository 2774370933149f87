package io.spatefs.store.disk;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.KeyFilter;
import io.spatefs.store.PartitionRules;
import io.spatefs.store.ScanFilter;
import io.spatefs.store.ScanPages;
import io.spatefs.store.ShardLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * The rows of one replica, in RocksDB, with one column family per {@link Table}.
 *
 * <p>The Raft log is the only write-ahead log, so the database is always rebuilt from a checkpoint.
 * One thread writes; any thread may read.
 */
public final class RowDatabase implements AutoCloseable {
  /** Of all mutation buffers of a node that has a replica of every shard. */
  private static final int TOTAL_BUFFER_BYTES = 64 << 20;

  private static final int MAX_BUFFER_BYTES = 8 << 10;

  private static final byte[] NO_VALUE = {};

  private final Path directory;
  private final RocksDB database;

  /** By {@link Table#getNumber}. */
  private final List<ColumnFamilyHandle> tables = new ArrayList<>();

  private final int firstPartition;

  /** By partition, and then by table. */
  private final List<MutationBuffer> buffers = new ArrayList<>();

  /** Replaces {@code directory} with {@code checkpointFiles}, which may be none, and opens it. */
  public RowDatabase(
      RocksOptions options,
      ShardLayout layout,
      int shard,
      Path directory,
      List<Path> checkpointFiles)
      throws IOException, RocksDBException {
    this.directory = directory;
    DurableFiles.deleteDirectory(directory);
    Files.createDirectories(directory);
    for (Path file : checkpointFiles) {
      if (file.toString().endsWith(".sst")) {
        Files.createLink(directory.resolve(file.getFileName()), file);
      } else {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
    List<ColumnFamilyDescriptor> descriptors =
        List.of(
            new ColumnFamilyDescriptor(
                RocksDB.DEFAULT_COLUMN_FAMILY, options.getTableOptions(Table.NAMESPACE)),
            new ColumnFamilyDescriptor(
                "outcomes".getBytes(StandardCharsets.UTF_8),
                options.getTableOptions(Table.OUTCOMES)));
    database =
        RocksDB.open(options.getDatabaseOptions(), directory.toString(), descriptors, tables);
    try {
      requireLiveTableFiles(checkpointFiles);
      database.enableAutoCompaction(tables);
    } catch (IOException | RocksDBException e) {
      close();
      throw e;
    }
    firstPartition = layout.getFirstPartition(shard);
    int bufferBytes =
        Math.min(MAX_BUFFER_BYTES, TOTAL_BUFFER_BYTES / tables.size() / layout.partitionCount());
    int endPartition = layout.getFirstPartition(shard + 1);
    // The collector never copies one large array. Copying thousands of new ones paused for 90 ms.
    ByteBuffer storage =
        ByteBuffer.allocate((endPartition - firstPartition) * tables.size() * bufferBytes);
    for (int partition = firstPartition; partition < endPartition; partition++) {
      for (ColumnFamilyHandle table : tables) {
        buffers.add(
            new MutationBuffer(
                database,
                table,
                partition,
                storage.slice(buffers.size() * bufferBytes, bufferBytes)));
      }
    }
  }

  /** RocksDB takes a truncated MANIFEST for a crash, and drops the table files of its lost end. */
  private void requireLiveTableFiles(List<Path> checkpointFiles) throws IOException {
    Set<String> liveNames = listTableFileNames();
    for (Path file : checkpointFiles) {
      if (file.toString().endsWith(".sst")
          && !liveNames.contains(String.valueOf(file.getFileName()))) {
        throw new IOException("its MANIFEST file is corrupt: it omits " + file.getFileName());
      }
    }
  }

  /** Later reads see all mutations of {@code commit}; a concurrent one sees all or none. */
  public void applyCommit(Commit commit) throws RocksDBException {
    for (int table = 0; table < tables.size(); table++) {
      getBuffer(commit.getPartition(), table).addCommit(commit, table);
    }
  }

  private MutationBuffer getBuffer(int partition, int table) {
    return buffers.get((partition - firstPartition) * tables.size() + table);
  }

  private void writeAllBuffers() throws RocksDBException {
    for (MutationBuffer buffer : buffers) {
      buffer.writeToDatabase();
    }
  }

  /** Adds the rows of a file from {@link TableFileWriter} atomically. */
  public void ingestFile(int partition, Table table, ByteString content)
      throws IOException, RocksDBException {
    getBuffer(partition, table.getNumber()).writeToDatabase();
    Path file = directory.resolve("ingest");
    // RocksDB links the file, so an existing one must never be overwritten in place.
    Files.write(file, content.toByteArray(), StandardOpenOption.CREATE_NEW);
    try (var options =
        new IngestExternalFileOptions().setMoveFiles(true).setWriteGlobalSeqno(false)) {
      database.ingestExternalFile(tables.get(table.getNumber()), List.of(file.toString()), options);
    }
    Files.deleteIfExists(file);
  }

  /** Reads from {@code snapshot}, bypassing the block cache, or from the current state. */
  public ReadResult readRows(Read read, @Nullable Snapshot snapshot) throws RocksDBException {
    ColumnFamilyHandle table = tables.get(read.getTableValue());
    byte[] key = RowKeys.encodeKey(read.getPartition(), read.getKey());
    ReadResult.Builder result = ReadResult.newBuilder();
    try (ReadOptions options = new ReadOptions()) {
      if (snapshot != null) {
        options.setSnapshot(snapshot).setFillCache(false);
      } else {
        getBuffer(read.getPartition(), read.getTableValue()).writeToDatabase();
      }
      if (read.getBypassCache()) {
        options.setFillCache(false);
      }
      if (read.getLimit() == 0) {
        byte[] value = database.get(table, options, key);
        if (value != null) {
          result.addValues(UnsafeByteOperations.unsafeWrap(value));
        }
      } else if (!PartitionRules.isEmptyRange(read.getKey(), read.getEndKey())) {
        ScanFilter filter = new ScanFilter(read);
        long byteCount = 0;
        boolean needsValues = !read.hasFilterKeyOffset() || read.getMaxSkippedCount() > 0;
        if (read.getMaxSkippedCount() > 0 || read.hasFilterKeyOffset()) {
          options.setFillCache(false);
        }
        try (Slice end = new Slice(RowKeys.encodeKey(read.getPartition(), read.getEndKey()));
            RocksIterator rows = database.newIterator(table, options.setIterateUpperBound(end))) {
          for (rows.seek(key); rows.isValid(); rows.next()) {
            byte[] value = needsValues ? rows.value() : NO_VALUE;
            if (filter.skipRow(value)) {
              continue;
            }
            ByteString rowKey = RowKeys.decodeKey(rows.key());
            result.addKeys(rowKey).addValues(UnsafeByteOperations.unsafeWrap(value));
            byteCount += rowKey.size() + value.length;
            if (ScanPages.isFull(read, result.getKeysCount(), byteCount)) {
              break;
            }
          }
          // An I/O error also ends the iteration, and must not look like the end of the range.
          rows.status();
        }
      }
    }
    return KeyFilter.summarizeIfRequested(read, result.build());
  }

  public Snapshot createSnapshot() throws RocksDBException {
    writeAllBuffers();
    return database.getSnapshot();
  }

  public void releaseSnapshot(Snapshot snapshot) {
    database.releaseSnapshot(snapshot);
  }

  /** Flushes, and puts files with at least the current state into {@code targetDirectory}. */
  public void saveCheckpoint(Path targetDirectory) throws IOException, RocksDBException {
    writeAllBuffers();
    // RocksDB needs a directory that does not exist yet.
    Path staging = targetDirectory.resolve("checkpoint");
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(staging.toString());
    }
    for (Path file : MoreFiles.listFiles(staging)) {
      Files.move(file, targetDirectory.resolve(file.getFileName()));
    }
    Files.delete(staging);
  }

  public Set<String> listTableFileNames() throws IOException {
    try {
      return database.getLiveFiles(/* flushMemtable= */ false).files.stream()
          .map(name -> String.valueOf(Path.of(name).getFileName()))
          .filter(name -> name.endsWith(".sst"))
          .collect(Collectors.toSet());
    } catch (RocksDBException e) {
      throw new IOException("cannot list the table files of " + directory, e);
    }
  }

  public long getTableBytes() throws RocksDBException {
    return database.getAggregatedLongProperty("rocksdb.live-sst-files-size");
  }

  @Override
  public void close() {
    tables.forEach(ColumnFamilyHandle::close);
    database.close();
  }
}
