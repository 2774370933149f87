package io.spatefs.client.content;

import io.spatefs.protocol.Partitioning;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the deletion of blobs while a backup or a check reads the files of an earlier instant.
 *
 * <p>The reader acquires a shared file lock and then takes its cut. The collector fetches garbage
 * records and then tests the lock. If it finds none, those records are older than any later cut.
 * The kernel keeps the lock of a paused process and frees that of a dead one, so no clock matters.
 *
 * <p>The first byte stands for all files, and each later one for a file id. Once the reader knows
 * the ids of its cut, it locks their bytes and then releases the first.
 */
public final class CollectionLock implements Closeable {
  private static final String FILE_NAME = "collection.lock";
  private static final String DELETION_FILE_NAME = "deletion.lock";

  /** The bytes of one partition. The last stands for all higher id counts too. */
  private static final long PARTITION_BYTES = 1L << 46;

  /**
   * Closing any descriptor of a file releases all of a process's locks on it, so they share one.
   */
  private static final Map<Path, LockFile> OPEN_FILES = new HashMap<>();

  private final LockFile file;
  private boolean limited;

  /** The locks of this process on one file. Guarded by {@link #OPEN_FILES}. */
  private static final class LockFile {
    final Path path;
    final FileChannel channel;

    /** By partition: the position after its locked bytes. */
    final Map<Integer, Long> endPositions = new HashMap<>();

    @Nullable FileLock firstByteLock;
    @Nullable FileChannel testChannel;
    int holderCount;
    int unlimitedHolderCount;

    LockFile(Path path) throws IOException {
      this.path = path;
      channel = FileChannel.open(path, StandardOpenOption.READ);
    }

    /** Returns a channel that can test for the locks of other processes. */
    FileChannel getTestChannel() throws IOException {
      if (testChannel == null) {
        testChannel = FileChannel.open(path, StandardOpenOption.WRITE);
      }
      return testChannel;
    }

    boolean isIdLocked(long position) {
      return position > 0
          && position < endPositions.getOrDefault((int) ((position - 1) / PARTITION_BYTES), 0L);
    }
  }

  private CollectionLock(LockFile file) throws IOException {
    this.file = file;
    file.holderCount++;
    if (file.unlimitedHolderCount++ == 0) {
      try {
        file.firstByteLock = file.channel.lock(0, 1, true);
      } catch (IOException e) {
        close();
        throw new IOException("cannot lock " + file.path + ": " + e.getMessage(), e);
      }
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
    return isFirstByteLocked(contentDirectory, DELETION_FILE_NAME);
  }

  /**
   * Lets the collector delete the blobs of files that were created after a cut. Call it once.
   *
   * @param idCounts {@code PartitionHeader.id_count} of each partition in that cut
   */
  public void limitToIds(List<Long> idCounts) throws IOException {
    synchronized (OPEN_FILES) {
      for (int partition = 0; partition < idCounts.size(); partition++) {
        long start = file.endPositions.getOrDefault(partition, getPosition(partition, 0));
        long end = getPosition(partition, idCounts.get(partition)) + 1;
        if (start < end) {
          try {
            file.channel.lock(start, end - start, true);
          } catch (IOException e) {
            // A file server may limit the number of locks. The first byte still covers all files.
            return;
          }
          file.endPositions.put(partition, end);
        }
      }
      releaseFirstByte();
    }
  }

  private void releaseFirstByte() throws IOException {
    if (!limited) {
      limited = true;
      if (--file.unlimitedHolderCount == 0 && file.firstByteLock != null) {
        file.firstByteLock.release();
        file.firstByteLock = null;
      }
    }
  }

  private static long getPosition(long partition, long idCount) {
    return 1 + partition * PARTITION_BYTES + Math.min(idCount, PARTITION_BYTES - 1);
  }

  private static long getPosition(long fileId) {
    return getPosition(
        Long.remainderUnsigned(fileId, Partitioning.MAX_PARTITION_COUNT),
        Long.divideUnsigned(fileId, Partitioning.MAX_PARTITION_COUNT));
  }

  private static CollectionLock lockFile(Path contentDirectory, String fileName)
      throws IOException {
    synchronized (OPEN_FILES) {
      try {
        Path path = prepareFile(contentDirectory, fileName);
        LockFile file = OPEN_FILES.get(path);
        if (file == null) {
          file = new LockFile(path);
          OPEN_FILES.put(path, file);
        }
        return new CollectionLock(file);
      } catch (AccessDeniedException e) {
        throw new AccessDeniedException(
            e.getFile(),
            null,
            "run as the owner of content.directory, or let this account read the file");
      }
    }
  }

  /** Returns whether any process holds the lock for all files. Needs the directory's owner. */
  public static boolean isHeld(Path contentDirectory) throws IOException {
    return isFirstByteLocked(contentDirectory, FILE_NAME);
  }

  /** Returns the {@code fileIds} that a limited lock covers. Call it after {@link #isHeld}. */
  static Set<Long> selectLockedIds(Path contentDirectory, Set<Long> fileIds) throws IOException {
    return selectLocked(contentDirectory, FILE_NAME, fileIds, CollectionLock::getPosition);
  }

  private static boolean isFirstByteLocked(Path contentDirectory, String fileName)
      throws IOException {
    return !selectLocked(contentDirectory, fileName, Set.of(0L), position -> position).isEmpty();
  }

  private static Set<Long> selectLocked(
      Path contentDirectory, String fileName, Set<Long> items, LongUnaryOperator positionFunction)
      throws IOException {
    synchronized (OPEN_FILES) {
      Path path = prepareFile(contentDirectory, fileName);
      LockFile own = OPEN_FILES.get(path);
      if (own != null && own.unlimitedHolderCount > 0) {
        return items;
      }
      FileChannel channel =
          own == null ? FileChannel.open(path, StandardOpenOption.WRITE) : own.getTestChannel();
      try {
        Set<Long> locked = new HashSet<>();
        if (own != null || !isRangeFree(channel, 0, Long.MAX_VALUE)) {
          for (long item : items) {
            long position = positionFunction.applyAsLong(item);
            if ((own != null && own.isIdLocked(position)) || !isRangeFree(channel, position, 1)) {
              locked.add(item);
            }
          }
        }
        return locked;
      } finally {
        if (own == null) {
          channel.close();
        }
      }
    }
  }

  private static boolean isRangeFree(FileChannel channel, long start, long length)
      throws IOException {
    try (FileLock lock = channel.tryLock(start, length, false)) {
      return lock != null;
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
    synchronized (OPEN_FILES) {
      if (--file.holderCount > 0) {
        releaseFirstByte();
        return;
      }
      OPEN_FILES.remove(file.path);
      file.channel.close();
      if (file.testChannel != null) {
        file.testChannel.close();
      }
    }
  }
}
