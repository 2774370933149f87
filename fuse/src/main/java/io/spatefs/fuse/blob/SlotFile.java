package io.spatefs.fuse.blob;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * The file of a {@link BlockCache}. It is unlinked, so that no other account can open it, and a
 * killed process leaves nothing. Thread-safe.
 */
class SlotFile implements Closeable {
  /** An interrupt would close a {@code FileChannel}, and the file cannot be opened again. */
  private final AsynchronousFileChannel channel;

  private final FileStore fileSystem;

  SlotFile(Path directory) throws IOException {
    fileSystem = Files.getFileStore(directory);
    channel =
        AsynchronousFileChannel.open(
            directory.resolve("spate-cache-" + UUID.randomUUID()),
            Set.of(CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE),
            MoreExecutors.newDirectExecutorService(),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  long getFreeBytes() throws IOException {
    return fileSystem.getUsableSpace();
  }

  void readFully(ByteBuffer destination, long position) throws IOException {
    long end = position + destination.remaining();
    while (destination.hasRemaining()) {
      awaitTransfer(channel.read(destination, end - destination.remaining()));
    }
  }

  void writeFully(ByteBuffer source, long position) throws IOException {
    long end = position + source.remaining();
    while (source.hasRemaining()) {
      awaitTransfer(channel.write(source, end - source.remaining()));
    }
  }

  private static void awaitTransfer(Future<Integer> result) throws IOException {
    try {
      if (Uninterruptibles.getUninterruptibly(result) < 0) {
        throw new EOFException("the cache file is truncated");
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
