package io.spatefs.admin.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.admin.content.FileScanner;
import io.spatefs.admin.content.UnreadableFiles;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.ShareRecord;
import io.spatefs.protocol.wire.UnreadableFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A pass over the blobs and adopted sources of a generation, bucket by bucket, and the unreadable
 * files that it has found. A share of the pass is a range of buckets.
 */
final class ContentScan implements Closeable {
  private final Generation generation;
  private final int threadCount;
  private final UnreadableFiles unreadable = new UnreadableFiles();
  private long sizeOnlyCount;

  /** Processes one bucket. An exception ends the whole scan. */
  interface BucketTask {
    void processBucket(Bucket bucket) throws IOException;
  }

  /**
   * The objects of one bucket. Each occurs once, even if a rename has left two rows of its file.
   *
   * @param extentsById the extents that use each object, as an encoded {@link ExtentPage}
   */
  record Bucket(int index, Map<ObjectId, byte[]> extentsById, Consumer<ShareRecord> results) {
    Set<ObjectId> getIds() {
      return extentsById.keySet();
    }

    List<Extent> getExtents(ObjectId id) {
      ByteString page =
          UnsafeByteOperations.unsafeWrap(Objects.requireNonNull(extentsById.get(id)));
      return Messages.parse(ExtentPage.parser(), page).getExtentsList();
    }

    void reportFailure(ObjectId id, IOException failure) {
      results.accept(createRecord(FileScanner.createFailure(id.fileId(), failure)));
    }
  }

  ContentScan(Generation generation, int threadCount) {
    this.generation = generation;
    this.threadCount = threadCount;
  }

  /**
   * Verifies all segments, and then runs {@code task} for each bucket of {@code share}. Its results
   * count only once they are passed from {@code results} to {@link #addRecord}.
   */
  void scanShare(
      WorkShare share, ContentScope scope, BucketTask task, Consumer<ShareRecord> results)
      throws IOException {
    int firstBucket = share.getFirstPartition(ObjectId.BUCKET_COUNT);
    int endBucket = share.getEndPartition(ObjectId.BUCKET_COUNT);
    try (BucketSorter sorter = new BucketSorter()) {
      sizeOnlyCount =
          generation.visitObjects(
              threadCount,
              (id, extents) -> {
                int index = id.getBucketIndex();
                if (index >= firstBucket
                    && index < endBucket
                    && scope.includes(extents.getFirst())) {
                  sorter.addObject(
                      id, ExtentPage.newBuilder().addAllExtents(extents).build().toByteArray());
                }
              },
              file -> results.accept(createRecord(file)));
      TaskForker.runRange(
          threadCount,
          firstBucket,
          endBucket,
          index -> task.processBucket(new Bucket(index, sorter.readBucket(index), results)));
    }
  }

  private static ShareRecord createRecord(UnreadableFile file) {
    return ShareRecord.newBuilder().setUnreadableFile(file).build();
  }

  /** Thread-safe. */
  void addRecord(ShareRecord record) {
    if (record.hasUnreadableFile()) {
      unreadable.addFiles(List.of(record.getUnreadableFile()));
    }
  }

  ScanResult createResult(int maxExamples) throws IOException {
    return new ScanResult(
        unreadable.listProblems(
            visitor -> generation.readEntries(threadCount, visitor), maxExamples),
        sizeOnlyCount);
  }

  @Override
  public void close() throws IOException {
    unreadable.close();
  }
}
