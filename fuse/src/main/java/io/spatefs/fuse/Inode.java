package io.spatefs.fuse;

import static java.util.Objects.requireNonNull;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.client.content.OpenFile;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An entry that the kernel knows. All its descriptors share one {@link OpenFile}. */
final class Inode {
  private final long id;
  private FileSnapshot snapshot;
  private @Nullable OpenFile file;
  private int openCount;
  private int writerCount;

  /** Removed through this mount. Its descriptors keep working, but nothing is published. */
  private volatile boolean unlinked;

  // Guarded by the InodeTable.
  InodeTable.@Nullable Link link;
  long linkVersion;
  long lookupCount;

  Inode(FileSnapshot snapshot) {
    this.id = snapshot.attributes().getId();
    this.snapshot = snapshot;
  }

  long getId() {
    return id;
  }

  boolean isUnlinked() {
    return unlinked;
  }

  void setUnlinked(boolean value) {
    unlinked = value;
  }

  synchronized FileSnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the last known attributes, with the size of unpublished writes. */
  synchronized Attributes getAttributes() {
    return file == null
        ? snapshot.attributes()
        : snapshot.attributes().toBuilder().setSize(file.getSize()).build();
  }

  synchronized OpenFile getFile() {
    return requireNonNull(file);
  }

  /** Replies can overtake one another, so an older snapshot is ignored. */
  synchronized void updateSnapshot(FileSnapshot candidate) throws IOException {
    if (candidate.attributes().getCtimeMicros() >= snapshot.attributes().getCtimeMicros()
        && candidate.getVersion() >= snapshot.getVersion()) {
      snapshot = candidate;
      if (file != null) {
        file.refresh(candidate);
      }
    }
  }

  synchronized void openForRead(FileContents contents) throws IOException {
    if (file == null) {
      file = contents.openSnapshot(snapshot);
    }
    openCount++;
  }

  synchronized void openForWrite(FileContents contents, ClientRequest.Builder request)
      throws IOException {
    if (file == null) {
      addWriter(contents.openForWrite(request.setExpectedId(id)));
    } else {
      file.startWriting(request);
      addWriter(file);
    }
  }

  synchronized void addWriter(OpenFile opened) throws IOException {
    if (file != null && file != opened) {
      file.close();
    }
    file = opened;
    openCount++;
    writerCount++;
    updateSnapshot(opened.getSnapshot());
  }

  /** Asks the server, because another client may have moved the file before it was replaced. */
  synchronized void detectUnlink() {
    try {
      if (writerCount > 0) {
        getFile().renewWriter();
      }
    } catch (IOException e) {
      unlinked = e instanceof SpateException failure && failure.getStatus() == Status.NOT_FOUND;
    }
  }

  synchronized void publishWrites() throws IOException {
    if (writerCount > 0 && !unlinked) {
      try {
        getFile().publish();
      } catch (OperationFailedException e) {
        throw e.getStatus() == Status.NOT_FOUND ? new ErrnoException(Errno.ESTALE) : e;
      }
      updateSnapshot(getFile().getSnapshot());
    }
  }

  synchronized void releaseDescriptor(boolean writable) throws IOException {
    OpenFile current = getFile();
    try {
      if (writable && --writerCount == 0) {
        if (unlinked) {
          current.releaseWriter();
        } else {
          // Pages of a shared mapping can be written back after the last flush.
          current.stopWriting();
          updateSnapshot(current.getSnapshot());
        }
      }
    } finally {
      if (--openCount == 0) {
        file = null;
        current.discardWrites();
        current.close();
      }
    }
  }
}
