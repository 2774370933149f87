package io.spatefs.client.content;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Suspends the deletion of blobs while a backup or a check reads the files of an earlier instant.
 *
 * <p>The reader acquires a shared file lock and then takes its cut. The collector fetches garbage
 * records and then tests the lock. If it finds none, those records are older than any later cut.
 * The kernel keeps the lock of a paused process and frees that of a dead one, so no clock matters.
 */
public final class CollectionLock implements Closeable {
  private static final String FILE_NAME = "collection.lock";
  private static final String DELETION_FILE_NAME = "deletion.lock";

  /**
   * Closing any descriptor of a file releases all of a process's locks on it, so they share one.
   */
  private static final Map<Path, CollectionLock> HELD_LOCKS = new HashMap<>();

  private final Path file;
  private final FileChannel channel;
  private int holderCount;

  private CollectionLock(Path file) throws IOException {
    this.file = file;
    channel = FileChannel.open(file, StandardOpenOption.READ);
    try {
      channel.lock(0, Long.MAX_VALUE, true);
    } catch (IOException e) {
      channel.close();
      throw new IOException("cannot lock " + file + ": " + e.getMessage(), e);
    }
  }

  /** Needs read access to the lock file, which is private at first. Close the result once. */
  public static CollectionLock acquireShared(Path contentDirectory) throws IOException {
    return lockFile(contentDirectory, FILE_NAME);
  }

  /** A collector holds this from its check of the directory's cluster to its last deletion. */
  public static CollectionLock acquireForDeletion(Path contentDirectory) throws IOException {
    return lockFile(contentDirectory, DELETION_FILE_NAME);
  }

  public static boolean isDeleting(Path contentDirectory) throws IOException {
    return isFileLocked(contentDirectory, DELETION_FILE_NAME);
  }

  private static CollectionLock lockFile(Path contentDirectory, String fileName)
      throws IOException {
    synchronized (HELD_LOCKS) {
      try {
        Path file = prepareFile(contentDirectory, fileName);
        CollectionLock lock = HELD_LOCKS.get(file);
        if (lock == null) {
          lock = new CollectionLock(file);
          HELD_LOCKS.put(file, lock);
        }
        lock.holderCount++;
        return lock;
      } catch (AccessDeniedException e) {
        throw new AccessDeniedException(
            e.getFile(),
            null,
            "run as the owner of content.directory, or let this account read the file");
      }
    }
  }

  /** Returns whether any process holds the lock. Needs the directory's owner. */
  public static boolean isHeld(Path contentDirectory) throws IOException {
    return isFileLocked(contentDirectory, FILE_NAME);
  }

  private static boolean isFileLocked(Path contentDirectory, String fileName) throws IOException {
    synchronized (HELD_LOCKS) {
      Path file = prepareFile(contentDirectory, fileName);
      if (HELD_LOCKS.containsKey(file)) {
        return true;
      }
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        return channel.tryLock() == null;
      }
    }
  }

  /** Other users cannot open the file, because a lock of theirs would stop all reclamation. */
  static Path prepareFile(Path contentDirectory) throws IOException {
    return prepareFile(contentDirectory, FILE_NAME);
  }

  private static Path prepareFile(Path contentDirectory, String fileName) throws IOException {
    Path file = contentDirectory.toRealPath().resolve(fileName);
    if (!Files.exists(file)) {
      FileChannel.open(
              file,
              Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
          .close();
      // The collector must be able to open a file that root has created.
      Files.setOwner(file, Files.getOwner(contentDirectory));
    }
    return file;
  }

  @Override
  public void close() throws IOException {
    synchronized (HELD_LOCKS) {
      if (--holderCount == 0) {
        HELD_LOCKS.remove(file);
        channel.close();
      }
    }
  }
}
