package io.spatefs.client.content;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An {@code fcntl} lock on one byte of an existing file, which also excludes the other locks of
 * this process. The kernel keeps the lock of a paused process and frees that of a dead one.
 */
public final class ByteLock implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /**
   * Closing any descriptor of a file releases all of a process's locks on it, so they share one.
   */
  private static final List<ByteLock> HELD_LOCKS = new ArrayList<>();

  private final Path file;
  private final FileLock lock;

  /** Whether a lock admits other shared locks. An exclusive one needs write access. */
  public enum Mode {
    SHARED,
    EXCLUSIVE
  }

  private ByteLock(Path file, FileLock lock) {
    this.file = file;
    this.lock = lock;
  }

  /** Creates an empty lock file that only its owner can open, and returns false if it exists. */
  public static boolean createFile(Path file) throws IOException {
    synchronized (HELD_LOCKS) {
      try {
        Files.createFile(
            file,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        return true;
      } catch (FileAlreadyExistsException e) {
        return false;
      }
    }
  }

  /** Waits until no other lock conflicts. */
  public static ByteLock acquire(Path file, long offset, Mode mode) throws IOException {
    while (!Thread.currentThread().isInterrupted()) {
      ByteLock lock = tryAcquire(file, offset, mode);
      if (lock != null) {
        return lock;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    throw new InterruptedIOException("interrupted while waiting for a lock on " + file);
  }

  /** Returns null if another lock conflicts. */
  public static @Nullable ByteLock tryAcquire(Path file, long offset, Mode mode)
      throws IOException {
    Path realPath = file.toRealPath();
    synchronized (HELD_LOCKS) {
      FileLock lock = tryLock(realPath, offset, mode == Mode.SHARED);
      if (lock == null) {
        return null;
      }
      HELD_LOCKS.add(new ByteLock(realPath, lock));
      return HELD_LOCKS.get(HELD_LOCKS.size() - 1);
    }
  }

  /** Needs write access. Concurrent calls of other processes may make the result true. */
  public static boolean isHeld(Path file, long offset) throws IOException {
    synchronized (HELD_LOCKS) {
      try (ByteLock lock = tryAcquire(file, offset, Mode.EXCLUSIVE)) {
        return lock == null;
      }
    }
  }

  private static @Nullable FileLock tryLock(Path file, long offset, boolean shared)
      throws IOException {
    FileChannel channel = null;
    for (ByteLock held : HELD_LOCKS) {
      if (held.file.equals(file)) {
        if (held.lock.position() == offset) {
          return shared && held.lock.isShared() ? held.lock : null;
        }
        channel = held.lock.channel();
      }
    }
    if (channel == null) {
      channel =
          Files.isWritable(file)
              ? FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)
              : FileChannel.open(file, StandardOpenOption.READ);
    }
    FileLock lock = null;
    try {
      lock = channel.tryLock(offset, 1, shared);
      return lock;
    } catch (NonWritableChannelException e) {
      throw new AccessDeniedException(file.toString());
    } catch (IOException e) {
      throw new IOException("cannot lock " + file + ": " + e.getMessage(), e);
    } finally {
      if (lock == null) {
        closeIfUnused(channel);
      }
    }
  }

  private static void closeIfUnused(FileChannel channel) throws IOException {
    if (HELD_LOCKS.stream().noneMatch(held -> held.lock.channel().equals(channel))) {
      channel.close();
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (HELD_LOCKS) {
      if (HELD_LOCKS.remove(this)
          && HELD_LOCKS.stream().noneMatch(held -> held.lock.equals(lock))) {
        lock.release();
        closeIfUnused(lock.channel());
      }
    }
  }
}
