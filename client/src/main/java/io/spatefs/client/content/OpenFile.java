package io.spatefs.client.content;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.Status;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe open file. It reads the version that it opened plus its own writes. Those go to a
 * new blob, and become visible to other clients atomically at {@link #publish} or {@link #close}.
 */
public final class OpenFile implements Closeable {
  private static final int COPY_BUFFER_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[64 << 10];

  private final FileContents contents;
  private final FileBlobs blobs;
  private FileSnapshot base;
  private ExtentMap extents;
  private long size;
  private boolean closed;

  private @Nullable WriterRegistration writer;
  private @Nullable PendingEdit pendingEdit;
  private BlobStore.@Nullable WritableBlob log;
  private long logLength;

  /** Ends writing: after a failed fsync or an unknown outcome, a second commit could lose bytes. */
  private @Nullable IOException commitFailure;

  OpenFile(FileContents contents, FileSnapshot snapshot, @Nullable WriterRegistration writer) {
    this.contents = contents;
    this.writer = writer;
    blobs = new FileBlobs(contents.getBlobStore(), snapshot.attributes().getId());
    base = snapshot;
    extents = new ExtentMap(snapshot.getExtents());
    size = snapshot.attributes().getSize();
  }

  /** Returns the published version that this file is based on. */
  public synchronized FileSnapshot getSnapshot() {
    return base;
  }

  /** Returns the size including unpublished writes. */
  public synchronized long getSize() {
    return size;
  }

  /** Fills {@code destination} up to the end of the file. Returns the byte count, -1 at the end. */
  public synchronized int read(ByteBuffer destination, long position) throws IOException {
    requireOpen();
    requireOffset("position", position);
    if (position >= size) {
      return destination.hasRemaining() ? -1 : 0;
    }
    if (!hasAllExtents()) {
      base.requireReadable("file " + base.attributes().getId());
    }
    long end = Math.min(size, position + destination.remaining());
    for (long offset = position; offset < end; ) {
      offset += readExtentOrGap(destination, offset, end);
    }
    return (int) (end - position);
  }

  public synchronized void write(ByteBuffer source, long position) throws IOException {
    writeToLog(source, position, false);
  }

  /** Writes at the end. Concurrent appenders do not overwrite one another. */
  public synchronized void append(ByteBuffer source) throws IOException {
    writeToLog(source, size, true);
  }

  /** Shortens the file, or extends it with zeros. */
  public synchronized void truncate(long newSize) throws IOException {
    requireWriter();
    requireOffset("size", newSize);
    getPendingEdit().addTruncation(newSize, base.attributes().getSize());
    extents.truncate(newSize);
    size = newSize;
  }

  /**
   * Makes the writes durable, and then visible with a new size and mtime. Fails with {@code
   * NOT_FOUND} if the file was deleted or replaced.
   */
  public synchronized void publish() throws IOException {
    if (pendingEdit != null) {
      commit(pendingEdit, false);
    }
  }

  /** Fails with {@code NOT_FOUND} if the file was deleted or replaced. Publishes nothing. */
  public synchronized void renewWriter() throws IOException {
    requireWriter().renewExpiry();
  }

  /** Continues from {@code snapshot} of the same file, unless that is an older version. */
  public synchronized void refresh(FileSnapshot snapshot) throws IOException {
    int order = Long.compare(snapshot.getVersion(), base.getVersion());
    boolean readable = snapshot.reply().getReadable();
    boolean wasReadable = base.reply().getReadable();
    if (wasReadable ? readable && order > 0 : order >= 0) {
      rebase(snapshot);
    }
  }

  /** Registers a writer with {@code request}, an {@code OPEN_FOR_WRITE}, in place of any other. */
  public synchronized void startWriting(ClientRequest.Builder request) throws IOException {
    requireOpen();
    publish();
    WriterRegistration started =
        contents.registerWriter(request.setExpectedId(base.attributes().getId()));
    releaseWriter();
    writer = started;
    rebase(started.getInitialSnapshot());
  }

  /** Publishes the writes, and leaves the file open for reading. */
  public synchronized void stopWriting() throws IOException {
    try {
      if (pendingEdit != null) {
        commit(pendingEdit, true);
      }
    } catch (IOException e) {
      abandonWriter();
      throw e;
    }
    discardWrites();
  }

  /** Drops the unpublished writes, and leaves the file open for reading. */
  public synchronized void discardWrites() throws IOException {
    releaseWriter();
    pendingEdit = null;
    log = null;
    commitFailure = null;
    rebase(base);
  }

  @Override
  public synchronized void close() throws IOException {
    try {
      stopWriting();
    } finally {
      closed = true;
      blobs.retainBlobs(List.of());
    }
  }

  /** Like {@link #discardWrites}, but keeps the registration if a repeated call will need it. */
  synchronized void abandonWriter() throws IOException {
    if (contents.isRepeatable()) {
      writer = null;
    }
    discardWrites();
  }

  /** Opens every blob now, so that a missing one fails the open and a deletion does not matter. */
  synchronized void openBlobs() throws IOException {
    for (Extent extent : base.getExtents()) {
      blobs.getBlob(extent.getBlobKey());
    }
  }

  private int readExtentOrGap(ByteBuffer destination, long offset, long end) throws IOException {
    Extent extent = extents.findNext(offset);
    if (extent == null || extent.getFileOffset() > offset) {
      long gapEnd = extent == null ? end : Math.min(end, extent.getFileOffset());
      int length = (int) Math.min(ZEROS.length, gapEnd - offset);
      destination.put(ZEROS, 0, length);
      return length;
    }
    int length = (int) (Math.min(end, ExtentMap.getEnd(extent)) - offset);
    blobs
        .getBlob(extent.getBlobKey())
        .readFully(
            destination.slice(destination.position(), length),
            extent.getBlobOffset() + offset - extent.getFileOffset());
    destination.position(destination.position() + length);
    return length;
  }

  private void writeToLog(ByteBuffer source, long position, boolean append) throws IOException {
    ByteString key = requireWriter().getLogKey();
    int length = source.remaining();
    requireOffset("position", position);
    requireOffset("size", position + length);
    if (length == 0) {
      return;
    }
    if (log == null) {
      log = blobs.createBlob(key);
    }
    PendingEdit edit = getPendingEdit();
    Extent extent = createExtent(key, log.append(source), position, length);
    logLength = extent.getBlobOffset() + length;
    edit.addWrite(extent, append, base.attributes().getSize());
    extents.put(extent);
    size = Math.max(size, position + length);
  }

  private void commit(PendingEdit pending, boolean close) throws IOException {
    WriterRegistration registration = requireWriter();
    ContentEdit edit = ContentEdit.getDefaultInstance();
    try {
      if (log != null) {
        log.seal();
        log = null;
      }
      while (pendingEdit != null) {
        edit = prepareEdit(pending, registration.getCompactionKey());
        FileSnapshot result = registration.commitEdit(edit, close);
        if (result.reply().getResult() == ContentReply.Result.APPLIED) {
          // Under a repeated request id, the result has the blobs of the first execution.
          blobs.markPublished(
              result.reply().getReadable() ? result.getExtents() : edit.getExtentsList());
          pendingEdit = null;
          writer = close ? null : registration;
        } else if (!result.reply().getReadable()) {
          throw new OperationFailedException(
              Status.PERMISSION_DENIED,
              "the file has too many extents, and merging them needs read permission");
        }
        rebase(result);
      }
    } catch (IOException e) {
      if (e instanceof OutcomeUnknownException) {
        blobs.markPublished(edit.getExtentsList());
      }
      commitFailure = e;
      throw e;
    }
  }

  /**
   * Returns the edit to commit, after compaction if the file is fragmented or mostly overwritten.
   */
  private ContentEdit prepareEdit(PendingEdit pending, ByteString compactionKey)
      throws IOException {
    List<Extent> current = extents.toList();
    boolean overwritten = logLength > 2 * size + COPY_BUFFER_BYTES && !current.isEmpty();
    if (!hasAllExtents() || (!overwritten && current.size() <= ExtentMap.MAX_STORED_EXTENTS)) {
      return pending.build();
    }
    Compaction.Range range =
        overwritten ? new Compaction.Range(0, current.size()) : Compaction.selectRange(current);
    ExtentMap compacted = new ExtentMap(current);
    compacted.put(
        copyRange(
            compactionKey,
            current.get(range.start()).getFileOffset(),
            ExtentMap.getEnd(current.get(range.end() - 1))));
    return ContentEdit.newBuilder()
        .setTruncatedSize(0)
        .addAllExtents(compacted.toList())
        .setMinSize(size)
        .setExpectedVersion(base.getVersion())
        .build();
  }

  private Extent copyRange(ByteString key, long start, long end) throws IOException {
    BlobStore.WritableBlob copy = blobs.createBlob(key);
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(COPY_BUFFER_BYTES, end - start));
    for (long offset = start; offset < end; ) {
      long dataOffset = Math.max(offset, requireNonNull(extents.findNext(offset)).getFileOffset());
      copy.appendGap(dataOffset - offset);
      offset =
          dataOffset
              + readExtentOrGap(
                  buffer.clear(), dataOffset, Math.min(end, dataOffset + buffer.capacity()));
      copy.append(buffer.flip());
    }
    copy.seal();
    return createExtent(key, 0, start, end - start);
  }

  private void rebase(FileSnapshot snapshot) throws IOException {
    base = snapshot;
    extents = new ExtentMap(snapshot.getExtents());
    size = snapshot.attributes().getSize();
    if (pendingEdit != null) {
      size = extents.applyEdit(pendingEdit.build(), size);
    }
    if (log == null) {
      blobs.retainBlobs(extents.toList());
    }
  }

  private boolean hasAllExtents() {
    return base.reply().getReadable() || base.attributes().getSize() == 0;
  }

  private PendingEdit getPendingEdit() {
    if (pendingEdit == null) {
      pendingEdit = new PendingEdit();
      logLength = 0;
    }
    return pendingEdit;
  }

  /** Ends writing without publishing. The writes stay readable until {@link #discardWrites}. */
  public synchronized void releaseWriter() {
    if (writer != null) {
      contents.releaseWriter(writer);
      writer = null;
    }
  }

  private WriterRegistration requireWriter() throws IOException {
    requireOpen();
    if (commitFailure != null) {
      String message = "an earlier commit failed: " + commitFailure.getMessage();
      throw commitFailure instanceof OperationFailedException failure
          ? new OperationFailedException(failure.getStatus(), message)
          : new IOException(message, commitFailure);
    }
    if (writer == null) {
      throw new IOException("the file is not open for writing");
    }
    return writer;
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("the file is closed");
    }
  }

  private static void requireOffset(String name, long value) {
    if (value < 0 || value > ExtentMap.MAX_FILE_SIZE) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected 0 to " + ExtentMap.MAX_FILE_SIZE);
    }
  }

  private static Extent createExtent(
      ByteString key, long blobOffset, long fileOffset, long length) {
    return Extent.newBuilder()
        .setBlobKey(key)
        .setBlobOffset(blobOffset)
        .setFileOffset(fileOffset)
        .setLength(length)
        .build();
  }
}
