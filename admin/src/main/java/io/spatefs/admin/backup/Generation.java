package io.spatefs.admin.backup;

import io.spatefs.admin.content.FileScanner;
import io.spatefs.admin.content.StorageKeys;
import io.spatefs.admin.content.StoredEntry;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.UnreadableFile;
import io.spatefs.store.StoreCut;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The metadata of a cluster at one instant: a manifest and its segments. */
record Generation(Path directory, Manifest manifest) {
  private static final int PARTITIONS_PER_SEGMENT = 32;
  private static final String SECRET_PATH_NAME = "secret-path";

  /** Writes all rows of {@code cut} to {@code directory}, and returns the segments' checksums. */
  static List<String> writeSegments(
      Path directory, StoreCut cut, int threadCount, LongConsumer rowCounter) {
    int partitionCount = cut.getLayout().partitionCount();
    String[] checksums = new String[Math.ceilDiv(partitionCount, PARTITIONS_PER_SEGMENT)];
    runSegments(
        threadCount,
        checksums.length,
        index ->
            checksums[index] =
                Segment.locate(directory, index, checksums.length, partitionCount)
                    .writePartitions(cut, rowCounter));
    return List.of(checksums);
  }

  /** Records where later revocations may be found. Not in the manifest, whose fields are fixed. */
  void writeSecretPath(Path secretFile) throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(SECRET_PATH_NAME),
        secretFile.toAbsolutePath().toString().getBytes(StandardCharsets.UTF_8));
  }

  @Nullable Path findSecretPath() {
    try {
      return Path.of(Files.readString(directory.resolve(SECRET_PATH_NAME)));
    } catch (IOException | InvalidPathException _) {
      // The file is optional, so damage to it must not prevent a restore.
      return null;
    }
  }

  /** Verifies each segment, and passes its partitions to {@code visitor} on several threads. */
  void readPartitions(int threadCount, Segment.PartitionVisitor visitor) {
    List<String> checksums = manifest.segmentChecksums();
    runSegments(
        threadCount,
        checksums.size(),
        index -> {
          Segment segment =
              Segment.locate(directory, index, checksums.size(), manifest.partitionCount());
          segment.verifyChecksum(checksums.get(index));
          segment.readPartitions(visitor);
        });
  }

  /**
   * Passes every blob and adopted source to {@code visitor} with its extents, on several threads.
   * Returns the number of files that have a size but no contents.
   */
  long visitObjects(
      int threadCount,
      BiConsumer<ObjectId, List<Extent>> visitor,
      Consumer<UnreadableFile> reporter)
      throws IOException {
    LongAdder sizeOnlyCount = new LongAdder();
    try (PageIndex pages = PageIndex.withoutInlinePages(this, threadCount)) {
      FileScanner.StorageTask task =
          (fileId, extents) ->
              visitor.accept(new ObjectId(fileId, StorageKeys.getKey(extents.getFirst())), extents);
      var scanner = new FileScanner(1, pages, task, files -> files.forEach(reporter));
      readPartitions(
          threadCount,
          (_, _, rows) -> {
            try (FileScanner.Scan scan = scanner.openScan()) {
              visitEntries(rows, entry -> scan.addEntry(entry.attributes()));
              sizeOnlyCount.add(scan.getSizeOnlyCount());
            }
          });
    }
    return sizeOnlyCount.sum();
  }

  void readEntries(int threadCount, Consumer<StoredEntry> visitor) {
    readPartitions(threadCount, (_, _, rows) -> visitEntries(rows, visitor));
  }

  static void visitEntries(Iterator<Mutation> rows, Consumer<StoredEntry> visitor) {
    while (rows.hasNext()) {
      Mutation row = rows.next();
      if (row.getTable() == Table.NAMESPACE) {
        StoredEntry.decodeRow(row.getKey(), row.getValue()).forEach(visitor);
      }
    }
  }

  private static void runSegments(int threadCount, int segmentCount, TaskForker.IndexedTask task) {
    List<Integer> order = Segment.shuffleIndexes(segmentCount);
    TaskForker.runRange(threadCount, 0, segmentCount, position -> task.run(order.get(position)));
  }
}
