package io.spatefs.admin.backup;

import com.google.protobuf.ByteString;
import io.spatefs.admin.content.ContentCheck;
import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.admin.content.DerivedBlobs;
import io.spatefs.admin.content.FileScanner;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.ContentException;
import io.spatefs.client.content.DataRuns;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.config.FileErrors;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.ShareRecord;
import io.spatefs.protocol.wire.SourceReplacement;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.List;

/**
 * Copies blobs from the archive to the content directory. The copy of an adopted source becomes a
 * blob, so that the restored file does not depend on the source, and the source is never written.
 * What the archive lacks must already be where the file's entry says.
 */
final class ContentRestore implements ContentScan.BucketTask, AutoCloseable {
  private static final int BLOB_MODE = 0444;

  private final ContentDirectory directory;
  private final BlobArchive archive;
  private final ByteString keySeed;
  private final SourceReplacements replacements;
  private volatile boolean needsSync;

  ContentRestore(ContentDirectory directory, BlobArchive archive, ByteString keySeed) {
    this.directory = directory;
    this.archive = archive;
    this.keySeed = keySeed;
    replacements = new SourceReplacements(keySeed);
  }

  @Override
  public void processBucket(ContentScan.Bucket bucket) throws IOException {
    archive
        .openBucket(bucket.index())
        .visitCopies(bucket.getIds(), (id, copy) -> restoreObject(bucket, id, copy))
        .forEach(
            (id, failure) -> {
              try {
                if (!(failure instanceof ContentException content
                    && content.getKind() == ContentException.Kind.MISSING)) {
                  throw failure;
                }
                checkPresence(id, bucket.getExtents(id));
              } catch (IOException e) {
                bucket.reportFailure(id, e);
              }
            });
  }

  private void restoreObject(ContentScan.Bucket bucket, ObjectId id, ArchiveBucket.Copy copy)
      throws IOException {
    // An interrupted restore has not synced the blobs that this one finds.
    needsSync = true;
    List<Extent> extents = bucket.getExtents(id);
    Extent extent = extents.getFirst();
    if (ExtentMap.isExternal(extent)) {
      SourceReplacement replacement = replaceSource(id, extents, copy);
      bucket.results().accept(ShareRecord.newBuilder().setReplacement(replacement).build());
      return;
    }
    boolean created = PackWriter.accepts(extent) && tryCreateBlob(id, copy);
    if (!created && !(extent.hasSeal() && isIntact(id, extents))) {
      replaceBlob(id, copy);
      checkPresence(id, extents);
    }
  }

  /**
   * Writes a small, sealed blob under its final name: a repeated restore finds a partial one by its
   * seal. Returns false if the blob exists, or the copy is damaged.
   */
  private boolean tryCreateBlob(ObjectId id, ArchiveBucket.Copy copy) {
    byte[] bytes;
    try {
      bytes = copy.readBytes();
    } catch (IOException _) {
      return false;
    }
    try (BlobStore.WritableBlob blob = getDeferredStore().createBlob(id.fileId(), id.key())) {
      blob.append(ByteBuffer.wrap(bytes));
      blob.seal();
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  private boolean isIntact(ObjectId id, List<Extent> extents) throws IOException {
    try {
      new ContentCheck(directory, true).processStorage(id.fileId(), extents);
      checkPresence(id, extents);
      return true;
    } catch (ContentException _) {
      return false;
    }
  }

  private void checkPresence(ObjectId id, List<Extent> extents) throws IOException {
    new ContentCheck(directory, false).processStorage(id.fileId(), extents);
  }

  private void replaceBlob(ObjectId id, ArchiveBucket.Copy copy) throws IOException {
    Path path = directory.getBlobStore().getBlobPath(id.fileId(), id.key());
    try (InputStream bytes = copy.openStream();
        StagedFile blob = new StagedFile(Path.of(path + DurableFiles.TEMPORARY_SUFFIX), path)) {
      blob.appendAll(bytes);
      blob.publish(BLOB_MODE);
    }
  }

  private SourceReplacement replaceSource(
      ObjectId id, List<Extent> extents, ArchiveBucket.Copy copy) throws IOException {
    DerivedBlobs blobs = new DerivedBlobs(getDeferredStore(), keySeed);
    try (InputStream bytes = copy.openStream()) {
      try {
        return SourceReplacements.writeBlob(blobs, id, extents, DataRuns.fromStream(bytes));
      } catch (ContentException e) {
        throw e;
      } catch (IOException e) {
        throw createWriteFailure(e);
      }
    }
  }

  /** Unchecked, so that a full disk ends the command. */
  private static UncheckedIOException createWriteFailure(IOException cause) {
    return new UncheckedIOException(
        "cannot write to content.directory: " + FileErrors.getReason(cause), cause);
  }

  private BlobStore getDeferredStore() {
    return directory.getBlobStore().withDeferredSync();
  }

  /** Makes the blobs of all processed buckets durable. */
  void syncBlobs() throws IOException {
    if (needsSync) {
      directory.getBlobStore().syncFileSystem();
    }
  }

  /** Receives a result of any share. Thread-safe. */
  void addRecord(ShareRecord record) {
    if (record.hasReplacement()) {
      replacements.addReplacement(record.getReplacement());
    }
  }

  /** Finds the saved pages that the rewriters replace. Valid after all records. */
  void findObsoletePages(Generation generation, int threadCount, FileScanner.PageRows savedPages) {
    if (!replacements.isEmpty()) {
      generation.readPartitions(
          threadCount,
          (partition, _, rows) ->
              Generation.visitEntries(
                  rows,
                  entry ->
                      replacements.classifyPages(
                          partition, entry.attributes(), savedPages::loadPage)));
    }
  }

  boolean isObsoletePage(Mutation row) {
    return Segment.isPage(row) && replacements.isObsoletePage(row.getKey());
  }

  /** Returns the rewriter for the rows that go to {@code loader}. Valid after all records. */
  RowRewriter createRewriter(
      FileScanner.PageRows savedPages, int partition, PartitionLoader loader) {
    return new RowRewriter(
        file -> replacements.convertContent(file, savedPages::loadPage, partition, loader));
  }

  @Override
  public void close() throws IOException {
    replacements.close();
  }
}
