package io.spatefs.admin.backup;

import com.google.common.io.ByteStreams;
import io.spatefs.admin.content.ContentCheck;
import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;

/**
 * Copies each blob or adopted source of which the archive has no intact copy.
 *
 * @param verifiedBuckets accepts the buckets whose existing copies are read
 */
record ContentBackup(
    ContentDirectory directory,
    BlobArchive archive,
    Path temporaryDirectory,
    IntPredicate verifiedBuckets,
    ProgressMeter copyProgress,
    LongAdder copiedBytes)
    implements ContentScan.BucketTask {

  @Override
  public void processBucket(ContentScan.Bucket bucket) throws IOException {
    if (bucket.getIds().isEmpty()) {
      return;
    }
    ArchiveBucket copies = archive.openBucket(bucket.index());
    PackWriter packs = copies.createPackWriter(temporaryDirectory);
    ArchiveBucket.CopyVisitor verifier =
        verifiedBuckets.test(bucket.index()) ? (_, copy) -> copy.verifyChecksum() : (_, _) -> {};
    for (ObjectId id : copies.visitCopies(bucket.getIds(), verifier).keySet()) {
      try {
        copiedBytes.add(copyObject(id, bucket.getExtents(id), copies, packs));
        copyProgress.addCount(1);
      } catch (IOException e) {
        bucket.reportFailure(id, e);
      }
    }
    copies.commitChanges(packs);
  }

  /** Verifies what it copies, because no later backup would replace the copy of damaged bytes. */
  private long copyObject(ObjectId id, List<Extent> extents, ArchiveBucket copies, PackWriter packs)
      throws IOException {
    if (PackWriter.accepts(extents.getFirst())) {
      byte[] bytes = readObject(id, extents);
      packs.addObject(id, bytes);
      return bytes.length;
    }
    try (InputStream bytes = openObject(id, extents)) {
      return copies.addObjectFile(id, bytes, temporaryDirectory);
    }
  }

  private byte[] readObject(ObjectId id, List<Extent> extents) throws IOException {
    if (!ExtentMap.isExternal(extents.getFirst())) {
      return StoredContents.readSealedBlob(directory.getBlobStore(), id.fileId(), extents);
    }
    byte[] bytes = new byte[Math.toIntExact(extents.getFirst().getSource().getSize())];
    try (InputStream source = openObject(id, extents)) {
      ByteStreams.readFully(source, bytes);
    }
    return bytes;
  }

  private InputStream openObject(ObjectId id, List<Extent> extents) throws IOException {
    if (ExtentMap.isExternal(extents.getFirst())) {
      return directory.openSource(extents.getFirst().getSource());
    }
    new ContentCheck(directory, true).processStorage(id.fileId(), extents);
    return Files.newInputStream(
        directory.getBlobStore().getBlobPath(id.fileId(), id.key()), LinkOption.NOFOLLOW_LINKS);
  }
}
