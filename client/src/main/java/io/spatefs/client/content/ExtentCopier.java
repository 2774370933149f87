package io.spatefs.client.content;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Copies extents into new blobs, in batches that each fit one edit and share no blob. */
final class ExtentCopier {
  private static final int BUFFER_BYTES = 128 << 10;

  private final FileBlobs blobs;
  private final WriterRegistration owner;
  private final BatchConsumer consumer;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private ExtentMap batch = new ExtentMap(List.of());
  private BlobAppender appender;
  private long copiedEnd;

  interface BatchConsumer {
    void acceptBatch(List<Extent> extents) throws IOException;
  }

  ExtentCopier(FileBlobs blobs, WriterRegistration owner, BatchConsumer consumer) {
    this.blobs = blobs;
    this.owner = owner;
    this.consumer = consumer;
    appender = new BlobAppender(blobs);
  }

  /** Copies an extent or a hole. Calls must be in the order of file offsets. */
  void copyExtent(Extent extent) throws IOException {
    if (ExtentMap.isHole(extent)) {
      addToBatch(extent);
      return;
    }
    // A source or a blob of format 1 may be a sparse file.
    boolean maybeSparse =
        !extent.hasSeal() && !blobs.getUnpublishedKeys().contains(extent.getBlobKey());
    copiedEnd = extent.getFileOffset();
    for (long done = 0; done < extent.getLength(); done += BUFFER_BYTES) {
      int length = (int) Math.min(BUFFER_BYTES, extent.getLength() - done);
      blobs
          .getReader(extent)
          .readFully(extent, extent.getBlobOffset() + done, buffer.clear().limit(length));
      buffer.flip();
      long fileOffset = extent.getFileOffset() + done;
      if (maybeSparse) {
        ZeroBlocks.visitData(fileOffset, buffer, this::copyRun);
      } else {
        copyRun(fileOffset, buffer);
      }
    }
    addHoleUntil(ExtentMap.getEnd(extent));
  }

  /** Copies what {@code view} has from {@code start} up to {@code end}, with zeros for holes. */
  void copyRange(FileView view, long start, long end) throws IOException {
    copiedEnd = start;
    for (long offset = start; offset < end; offset += BUFFER_BYTES) {
      view.readFully(buffer.clear().limit((int) Math.min(BUFFER_BYTES, end - offset)), offset);
      copyRun(offset, buffer.flip());
    }
  }

  private void copyRun(long fileOffset, ByteBuffer bytes) throws IOException {
    addHoleUntil(fileOffset);
    addToBatch(appender.append(bytes, fileOffset, owner));
  }

  private void addHoleUntil(long end) throws IOException {
    if (copiedEnd < end) {
      addToBatch(ExtentMap.createHole(copiedEnd, end - copiedEnd));
    }
  }

  /** Passes on the current batch, unless it is empty. */
  void flushBatch() throws IOException {
    List<Extent> extents = batch.toList();
    batch = new ExtentMap(List.of());
    appender = new BlobAppender(blobs);
    if (!extents.isEmpty()) {
      consumer.acceptBatch(extents);
    }
  }

  private void addToBatch(Extent extent) throws IOException {
    batch.put(extent);
    copiedEnd = ExtentMap.getEnd(extent);
    if (batch.size() == ExtentMap.MAX_EDIT_EXTENTS) {
      flushBatch();
    }
  }
}
