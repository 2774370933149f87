package io.spatefs.admin.backup;

import com.google.protobuf.ByteString;
import io.spatefs.admin.content.ContentCheck;
import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.admin.content.DerivedBlobs;
import io.spatefs.admin.content.FileScanner;
import io.spatefs.admin.content.StorageKeys;
import io.spatefs.client.content.ContentException;
import io.spatefs.client.content.DataRuns;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Copies blobs from the archive to the content directory. The copy of an adopted source becomes a
 * blob, so that the restored file does not depend on the source, and the source is never written.
 * What the archive lacks must already be where the file's entry says.
 */
final class ContentRestore implements FileScanner.StorageTask, AutoCloseable {
  private static final int BLOB_MODE = 0444;

  private final ContentDirectory directory;
  private final BlobArchive archive;
  private final ByteString keySeed;
  private final LongAdder remainingSourceCount = new LongAdder();
  private final Set<Path> changedDirectories = ConcurrentHashMap.newKeySet();
  private final SourceReplacements replacements;

  ContentRestore(ContentDirectory directory, BlobArchive archive, ByteString keySeed) {
    this.directory = directory;
    this.archive = archive;
    this.keySeed = keySeed;
    replacements = new SourceReplacements(keySeed);
  }

  @Override
  public void processStorage(long fileId, List<Extent> extents) throws IOException {
    Extent extent = extents.getFirst();
    ByteString key = StorageKeys.getKey(extent);
    ContentCheck check = new ContentCheck(directory, false);
    if (!archive.hasObject(fileId, key)) {
      check.processStorage(fileId, extents);
      if (ExtentMap.isExternal(extent)) {
        remainingSourceCount.increment();
      }
    } else if (ExtentMap.isExternal(extent)) {
      replaceSource(fileId, key, extents);
    } else if (!extent.hasSeal() || !isIntact(fileId, extents)) {
      copyBlob(fileId, key);
      check.processStorage(fileId, extents);
    }
  }

  /** Finds the blobs that an interrupted restore has copied. */
  private boolean isIntact(long fileId, List<Extent> extents) throws IOException {
    try {
      new ContentCheck(directory, true).processStorage(fileId, extents);
      // The interrupted restore may not have synced the directory.
      noteChange(directory.getBlobStore().getBlobPath(fileId, extents.getFirst().getBlobKey()));
      return true;
    } catch (ContentException _) {
      return false;
    }
  }

  private void copyBlob(long fileId, ByteString key) throws IOException {
    Path path = directory.getBlobStore().getBlobPath(fileId, key);
    try (InputStream bytes = archive.openObject(fileId, key);
        StagedFile blob = new StagedFile(Path.of(path + DurableFiles.TEMPORARY_SUFFIX), path)) {
      blob.appendAll(bytes);
      blob.publish(BLOB_MODE);
    }
    noteChange(path);
  }

  private void replaceSource(long fileId, ByteString sourceKey, List<Extent> extents)
      throws IOException {
    DerivedBlobs blobs = new DerivedBlobs(directory.getBlobStore(), keySeed);
    try (InputStream bytes = archive.openObject(fileId, sourceKey)) {
      try {
        replacements.addBlob(blobs, fileId, extents, DataRuns.fromStream(bytes));
      } catch (ContentException e) {
        throw e;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void noteChange(Path blob) {
    changedDirectories.add(blob.resolveSibling(""));
  }

  long getRemainingSourceCount() {
    return remainingSourceCount.sum();
  }

  void syncDirectories() throws IOException {
    if (!replacements.isEmpty()) {
      new DerivedBlobs(directory.getBlobStore(), keySeed).deleteTemporaryBlobs();
    }
    for (Path changed : changedDirectories) {
      DurableFiles.syncPath(changed);
    }
  }

  /** Finds the saved pages that the rewriters replace. Valid after all files' tasks. */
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

  /** Returns the rewriter for the rows that go to {@code loader}. Valid after all files' tasks. */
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
