package io.spatefs.admin.backup;

import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.config.FileErrors;
import io.spatefs.protocol.wire.ShareRecord;
import io.spatefs.store.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * The files by which shares tell the last one that they are done, and what they have found. Each is
 * a gzip stream of length-delimited {@link ShareRecord} messages.
 */
record ShareResults(Path directory, int shareCount) {
  /** The work of one share. All that it has written must be durable when it returns. */
  interface ShareTask {
    void runShare(Consumer<ShareRecord> results) throws IOException;
  }

  /** Runs {@code task}, whose results count after {@link #publishResult}. */
  void stageResult(int index, ShareTask task) throws IOException {
    try (OutputStream file = Files.newOutputStream(getStagedFile(index));
        OutputStream output = new BufferedOutputStream(new Segment.FastGzipOutputStream(file))) {
      task.runShare(
          record -> {
            synchronized (output) {
              try {
                record.writeDelimitedTo(output);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }
          });
    }
    DurableFiles.syncPath(getStagedFile(index));
  }

  void publishResult(int index) throws IOException {
    DurableFiles.renamePath(getStagedFile(index), getFile(index));
  }

  /** A repeated share starts with this, so that no other one finishes the job while it runs. */
  void deleteResult(int index) throws IOException {
    Files.deleteIfExists(getFile(index));
  }

  List<Integer> listMissingShares() throws IOException {
    // Unlike a lookup, a listing is not answered from an NFS client's cache of absent names.
    try (Stream<Path> listing = Files.list(directory)) {
      Set<Path> files = listing.collect(Collectors.toSet());
      return IntStream.range(0, shareCount)
          .filter(index -> !files.contains(getFile(index)))
          .boxed()
          .toList();
    }
  }

  void readResults(int threadCount, Consumer<ShareRecord> visitor) {
    TaskForker.runRange(threadCount, 0, shareCount, index -> readResult(index, visitor));
  }

  void readResult(int index, Consumer<ShareRecord> visitor) throws IOException {
    try (InputStream file = Files.newInputStream(getFile(index));
        InputStream input = new BufferedInputStream(new GZIPInputStream(file))) {
      for (ShareRecord record = ShareRecord.parseDelimitedFrom(input);
          record != null;
          record = ShareRecord.parseDelimitedFrom(input)) {
        visitor.accept(record);
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot read %s: %s; repeat --shard %d/%d"
              .formatted(getFile(index), FileErrors.getReason(e), index, shareCount),
          e);
    }
  }

  private Path getFile(int index) {
    return directory.resolve("share-" + index + ".gz");
  }

  private Path getStagedFile(int index) {
    return directory.resolve("share-" + index + DurableFiles.TEMPORARY_SUFFIX);
  }
}
