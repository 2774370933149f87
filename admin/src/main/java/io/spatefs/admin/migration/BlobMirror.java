package io.spatefs.admin.migration;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import io.spatefs.admin.content.BlobCopies;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.content.BlobName;
import io.spatefs.client.content.ContentException;
import io.spatefs.client.content.DataRuns;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.ManagedBlobStore;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;

/** Copies the blobs of a directory to another store, and compares each copy with its original. */
final class BlobMirror implements AutoCloseable {
  private static final int PERMISSION_BITS = 0777;
  private static final int WRITE_BITS = 0222;
  private static final int UNSEALED_MODE = 0600;

  private final DirectoryBlobStore source;
  private final ManagedBlobStore destination;
  private final int threadCount;
  private final ProgressMeter progress;
  private final LongAdder uploadedBytes = new LongAdder();

  /** The paths of the complete blobs whose copy this process has compared. */
  private final ScratchTable verified = new ScratchTable();

  BlobMirror(
      DirectoryBlobStore source,
      ManagedBlobStore destination,
      int threadCount,
      ProgressMeter progress) {
    this.source = source;
    this.destination = destination;
    this.threadCount = threadCount;
    this.progress = progress;
  }

  long getUploadedBytes() {
    return uploadedBytes.sum();
  }

  /**
   * Returns the number of blobs that no earlier call has verified.
   *
   * @param fenced whether no more blobs can be sealed. Until then a writable one may still change.
   */
  long copyBlobs(boolean fenced) throws IOException {
    LongAdder count = new LongAdder();
    try (var group = new TaskForker(threadCount, Thread.ofPlatform().factory()).openGroup()) {
      source.listBlobs(
          (name, length, _) -> {
            ByteString row = ByteString.copyFromUtf8(name.formatPath());
            if (name.fileId() != DirectoryBlobStore.TEMPORARY_FILE_ID
                && verified.findValue(row) == null) {
              group.forkTask(
                  () -> {
                    if (tryCopyBlob(name, fenced)) {
                      verified.putRow(row, ByteString.EMPTY);
                      count.increment();
                      progress.addCount(1);
                    }
                  });
            }
            return true;
          });
    }
    return count.sum();
  }

  /** Returns whether the directory, which must be mounted, has no such blob. */
  boolean isDeleted(BlobName name) throws IOException {
    boolean deleted = Files.notExists(getPath(name), NOFOLLOW_LINKS);
    if (deleted) {
      source.getMarker().findDestination();
    }
    return deleted;
  }

  private boolean tryCopyBlob(BlobName name, boolean fenced) throws IOException {
    Path path = getPath(name);
    int mode = 0;
    try {
      mode = (int) Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS) & PERMISSION_BITS;
      if (!fenced && (mode & WRITE_BITS) != 0) {
        return false;
      }
      long length = Files.size(path);
      if (hasEqualCopy(name)) {
        return true;
      }
      try (InputStream bytes = BlobCopies.openStream(source, name)) {
        BlobCopies.replaceBlob(destination, name, bytes);
      }
      uploadedBytes.add(length);
      if (hasEqualCopy(name)) {
        return true;
      }
      if (fenced && Files.size(path) != length) {
        // It is still being written, so its seal will fail.
        return false;
      }
      throw new IOException(
          "the copy of %s in %s differs from it".formatted(path, destination.describeLocation()));
    } catch (NoSuchFileException e) {
      if (isDeleted(name)) {
        return false;
      }
      throw e;
    } catch (AccessDeniedException e) {
      // Another account had not sealed it at the fence.
      if (mode == UNSEALED_MODE && path.toString().equals(e.getFile())) {
        return false;
      }
      throw e;
    }
  }

  private boolean hasEqualCopy(BlobName name) throws IOException {
    try {
      return getBytes(source, name).contentEquals(getBytes(destination, name));
    } catch (ContentException _) {
      // The bucket has no such object.
      return false;
    }
  }

  private Path getPath(BlobName name) {
    return source.getBlobPath(name.fileId(), name.key());
  }

  private static ByteSource getBytes(ManagedBlobStore store, BlobName name) {
    return new ByteSource() {
      @Override
      public InputStream openStream() throws IOException {
        return new BufferedInputStream(BlobCopies.openStream(store, name), DataRuns.BUFFER_BYTES);
      }
    };
  }

  @Override
  public void close() throws IOException {
    verified.close();
  }
}
