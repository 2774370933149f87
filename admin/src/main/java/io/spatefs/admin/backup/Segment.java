package io.spatefs.admin.backup;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.BackupBlock;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.StoreCut;
import io.spatefs.store.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One file of a backup, which holds a range of partitions: a gzip stream of length-delimited {@link
 * BackupBlock} messages.
 */
record Segment(Path file, int firstPartition, int endPartition) {
  static final String GLOB = "segment-*.gz";
  static final List<Table> TABLES = List.of(Table.NAMESPACE, Table.OUTCOMES);

  private static final int BLOCK_ROWS = 1024;
  private static final int BUFFER_BYTES = 1 << 16;

  /** Receives a partition. It may stop iterating early. */
  interface PartitionVisitor {
    void visitPartition(int partition, ByteString header, Iterator<Mutation> rows);
  }

  static Segment locate(Path directory, int index, int segmentCount, int partitionCount) {
    return new Segment(
        directory.resolve(String.format(Locale.ROOT, "segment-%03d.gz", index)),
        Partitioning.getRangeStart(index, partitionCount, segmentCount),
        Partitioning.getRangeStart(index + 1, partitionCount, segmentCount));
  }

  /** Returns an order in which concurrently processed segments belong to different shards. */
  static List<Integer> shuffleIndexes(int segmentCount) {
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, segmentCount).boxed().toList());
    Collections.shuffle(indexes);
    return indexes;
  }

  static boolean isPage(Mutation row) {
    return row.getTable() == Table.NAMESPACE && row.getKey().byteAt(0) == RecordKeys.PAGE_TAG;
  }

  static Mutation createRow(Table table, ByteString key, ByteString value) {
    return Mutation.newBuilder().setTable(table).setKey(key).setValue(value).build();
  }

  /** Writes and syncs the file, and returns its checksum. */
  String writePartitions(StoreCut cut, LongConsumer rowCounter) throws IOException {
    var hashed =
        new HashingOutputStream(
            Hashing.sha256(), Files.newOutputStream(file, StandardOpenOption.CREATE_NEW));
    try (hashed;
        OutputStream output = new FastGzipOutputStream(hashed)) {
      for (int partition = firstPartition; partition < endPartition; partition++) {
        BackupBlock.Builder block =
            BackupBlock.newBuilder()
                .setPartition(partition)
                .setHeader(cut.readState(partition).getHeader());
        for (Table table : TABLES) {
          cut.scanTable(
              partition,
              table,
              (key, value) -> {
                if (block.getRowsCount() == BLOCK_ROWS) {
                  flushBlock(block.setHasMore(true), output, rowCounter);
                }
                block.addRows(createRow(table, key, value));
              });
        }
        flushBlock(block.setHasMore(false), output, rowCounter);
      }
    }
    DurableFiles.syncPath(file);
    return hashed.hash().toString();
  }

  private static void flushBlock(
      BackupBlock.Builder block, OutputStream output, LongConsumer rowCounter) {
    try {
      block.build().writeDelimitedTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    rowCounter.accept(block.getRowsCount());
    block.clearHeader().clearRows();
  }

  void verifyChecksum(String expected) throws IOException {
    if (!Files.exists(file)) {
      throw new IOException(file + " is missing");
    }
    String actual = MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
    if (!actual.equals(expected)) {
      throw new IOException(
          "%s is truncated or corrupt: its SHA-256 is %s; expected %s"
              .formatted(file, actual, expected));
    }
  }

  void readPartitions(PartitionVisitor visitor) throws IOException {
    try (InputStream compressed = Files.newInputStream(file);
        InputStream input =
            new BufferedInputStream(new GZIPInputStream(compressed, BUFFER_BYTES))) {
      for (int partition = firstPartition; partition < endPartition; partition++) {
        BackupBlock first = readBlock(input, partition);
        Iterator<Mutation> rows = new RowIterator(input, first);
        visitor.visitPartition(partition, first.getHeader(), rows);
        rows.forEachRemaining(_ -> {});
      }
      if (input.read() >= 0) {
        throw new IOException(file + " has more partitions than the manifest assigns to it");
      }
    }
  }

  private static BackupBlock readBlock(InputStream input, int partition) {
    try {
      BackupBlock block = BackupBlock.parseDelimitedFrom(input);
      if (block == null || block.getPartition() != partition) {
        throw new IOException(
            "partition " + partition + " is not in the segment that the manifest assigns it to");
      }
      return block;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class RowIterator implements Iterator<Mutation> {
    private final InputStream input;
    private BackupBlock block;
    private int rowIndex;

    RowIterator(InputStream input, BackupBlock first) {
      this.input = input;
      block = first;
    }

    @Override
    public boolean hasNext() {
      return rowIndex < block.getRowsCount() || block.getHasMore();
    }

    @Override
    public Mutation next() {
      if (rowIndex == block.getRowsCount()) {
        block = readBlock(input, block.getPartition());
        rowIndex = 0;
      }
      return block.getRows(rowIndex++);
    }
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
