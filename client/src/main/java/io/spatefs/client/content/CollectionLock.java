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
 * the ids of its cut, it locks their bytes and then releases the first. A byte above all of them is
 * a collector's lock against a restore: a full disk may have no inode for a second file.
 */
public final class CollectionLock implements Closeable {
  private static final String FILE_NAME = "collection.lock";

  /** The bytes of one partition. The last stands for all higher id counts too. */
  private static final long PARTITION_BYTES = 1L << 46;

  private static final long DELETION_POSITION =
      1 + Partitioning.MAX_PARTITION_COUNT * PARTITION_BYTES;

  /**
   * Closing any descriptor of a file releases all of a process's locks on it, so they share one.
   */
  private static final Map<Path, LockFile> OPEN_FILES = new HashMap<>();

  private final LockFile file;

  /** Null once it is released. */
  private @Nullable SharedByte heldByte;

  /** A byte that is locked while it has a holder in this process. */
  private static final class SharedByte {
    final long position;
    @Nullable FileLock lock;
    int holderCount;

    SharedByte(long position) {
      this.position = position;
    }
  }

  /** The locks of this process on one file. Guarded by {@link #OPEN_FILES}. */
  private static final class LockFile {
    final Path path;
    final FileChannel channel;

    /** By partition: the position after its locked bytes. */
    final Map<Integer, Long> endPositions = new HashMap<>();

    final SharedByte firstByte = new SharedByte(0);
    final SharedByte deletionByte = new SharedByte(DELETION_POSITION);
    @Nullable FileChannel testChannel;
    int holderCount;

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

    boolean isLocked(long position) {
      if (position == DELETION_POSITION) {
        return deletionByte.holderCount > 0;
      }
      return firstByte.holderCount > 0
          || (position > 0
              && position
                  < endPositions.getOrDefault((int) ((position - 1) / PARTITION_BYTES), 0L));
    }
  }

  private CollectionLock(LockFile file, SharedByte sharedByte) throws IOException {
    this.file = file;
    heldByte = sharedByte;
    file.holderCount++;
    if (sharedByte.holderCount++ == 0) {
      try {
        sharedByte.lock = file.channel.lock(sharedByte.position, 1, true);
      } catch (IOException e) {
        close();
        throw new IOException("cannot lock " + file.path + ": " + e.getMessage(), e);
      }
    }
  }

  /** Needs read access to the lock file, which is private at first. Close the result once. */
  public static CollectionLock acquireShared(Path contentDirectory) throws IOException {
    return lockFile(contentDirectory, /* forDeletion= */ false);
  }

  /** A collector holds this from its check of the directory's cluster to its last deletion. */
  public static CollectionLock acquireForDeletion(Path contentDirectory) throws IOException {
    return lockFile(contentDirectory, /* forDeletion= */ true);
  }

  public static boolean isDeleting(Path contentDirectory) throws IOException {
    return isByteLocked(contentDirectory, DELETION_POSITION);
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
      releaseByte();
    }
  }

  private void releaseByte() throws IOException {
    SharedByte released = heldByte;
    heldByte = null;
    if (released != null && --released.holderCount == 0 && released.lock != null) {
      released.lock.release();
      released.lock = null;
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

  private static CollectionLock lockFile(Path contentDirectory, boolean forDeletion)
      throws IOException {
    synchronized (OPEN_FILES) {
      try {
        Path path = prepareFile(contentDirectory);
        LockFile file = OPEN_FILES.get(path);
        if (file == null) {
          file = new LockFile(path);
          OPEN_FILES.put(path, file);
        }
        return new CollectionLock(file, forDeletion ? file.deletionByte : file.firstByte);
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
    return isByteLocked(contentDirectory, 0);
  }

  /** Returns the {@code fileIds} that a limited lock covers. Call it after {@link #isHeld}. */
  static Set<Long> selectLockedIds(Path contentDirectory, Set<Long> fileIds) throws IOException {
    return selectLocked(contentDirectory, fileIds, CollectionLock::getPosition);
  }

  private static boolean isByteLocked(Path contentDirectory, long position) throws IOException {
    return !selectLocked(contentDirectory, Set.of(position), item -> item).isEmpty();
  }

  private static Set<Long> selectLocked(
      Path contentDirectory, Set<Long> items, LongUnaryOperator positionFunction)
      throws IOException {
    synchronized (OPEN_FILES) {
      Path path = prepareFile(contentDirectory);
      LockFile own = OPEN_FILES.get(path);
      FileChannel channel =
          own == null ? FileChannel.open(path, StandardOpenOption.WRITE) : own.getTestChannel();
      try {
        Set<Long> locked = new HashSet<>();
        // One test spares those of all ids. Java refuses one that overlaps a lock of this process.
        boolean readerAbsent =
            (own == null || (own.firstByte.holderCount == 0 && own.endPositions.isEmpty()))
                && isRangeFree(channel, 0, DELETION_POSITION);
        for (long item : items) {
          long position = positionFunction.applyAsLong(item);
          if ((!readerAbsent || position == DELETION_POSITION)
              && ((own != null && own.isLocked(position)) || !isRangeFree(channel, position, 1))) {
            locked.add(item);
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
    Path file = contentDirectory.toRealPath().resolve(FILE_NAME);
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
        releaseByte();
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
