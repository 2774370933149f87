package io.spatefs.client.content;

import io.spatefs.protocol.wire.CutBounds;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the collector from deleting the contents of a cut that a backup or a check reads.
 *
 * <p>The reader suspends all collection, opens its cut, and then narrows the hold to that cut. A
 * narrowed hold is the file {@code holds/ID}. It lasts while a process has a shared lock on byte ID
 * of the lock file, and at least until its mtime. A collector ends it by deleting the file under an
 * exclusive lock, so a running reader never loses its hold, whatever the clocks show.
 */
public final class CollectionHold implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CollectionHold.class);
  private static final String LOCK_FILE_NAME = "collection.lock";
  private static final String DIRECTORY_NAME = "holds";

  /** The id of every hold that is not narrowed. */
  private static final long SUSPENSION_ID = 0;

  private static final long END_ID = 1_000_000_000_000_000_000L;

  private final Path root;
  private long id;
  private ByteLock lock;

  private CollectionHold(Path root, long id) throws IOException {
    this.root = root;
    this.id = id;
    lock = lockShared(root, id);
  }

  /** Suspends all collection. Needs read access to the lock file, which is private at first. */
  public static CollectionHold acquire(Path contentDirectory) throws IOException {
    return new CollectionHold(contentDirectory, SUSPENSION_ID);
  }

  /** Joins the hold {@code id} of another process, or returns null if it has ended. */
  public static @Nullable CollectionHold attach(Path contentDirectory, long id) throws IOException {
    CollectionHold hold = new CollectionHold(contentDirectory, id);
    if (id == SUSPENSION_ID || Files.exists(hold.getFile(id))) {
      return hold;
    }
    hold.close();
    return null;
  }

  public long getId() {
    return id;
  }

  /** Releases what {@code cut} does not use. It must have been opened after {@link #acquire}. */
  public void narrowTo(CutBounds cut) throws IOException {
    long newId = new SecureRandom().nextLong(SUSPENSION_ID + 1, END_ID);
    ByteLock newLock = lockShared(root, newId);
    try {
      writeFile(getFile(newId), cut);
    } catch (IOException e) {
      newLock.close();
      // A read-only or full directory can still be backed up.
      LOGGER.warn("cannot write a hold, so all collection is suspended: {}", e.toString());
      return;
    }
    lock.close();
    lock = newLock;
    id = newId;
  }

  /** Makes a narrowed hold last until {@code expiry} even if all its processes have ended. */
  public void setExpiry(Instant expiry) throws IOException {
    if (id != SUSPENSION_ID) {
      Files.setLastModifiedTime(getFile(id), FileTime.from(expiry));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** Deletes the expired holds, and returns the others. Needs the directory's owner. */
  static synchronized CollectionHolds readHolds(Path root) throws IOException {
    Path lockFile = prepareLockFile(root);
    // A reader writes its file before it ends its suspension, so this test must come first.
    boolean suspended = ByteLock.isHeld(lockFile, SUSPENSION_ID);
    Map<Long, CutBounds> cutsById = new HashMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(prepareDirectory(root))) {
      for (Path file : files) {
        String name = String.valueOf(file.getFileName());
        if (!name.matches("\\d{1,18}(\\.tmp)?")) {
          continue;
        }
        long id = Long.parseLong(name.replace(".tmp", ""));
        try (ByteLock unusedLock = ByteLock.tryAcquire(lockFile, id, ByteLock.Mode.EXCLUSIVE)) {
          // Opening the file first makes NFS revalidate its mtime.
          byte[] bytes = name.endsWith(".tmp") ? null : Files.readAllBytes(file);
          if (unusedLock != null
              && Files.getLastModifiedTime(file).toInstant().isBefore(Instant.now())) {
            Files.delete(file);
          } else if (bytes != null) {
            cutsById.put(id, CutBounds.parseFrom(bytes));
          }
        } catch (NoSuchFileException e) {
          // Another collector has deleted the file, or its writer has renamed it.
        }
      }
    }
    return new CollectionHolds(suspended, cutsById);
  }

  /** Other users cannot open the file, because a lock of theirs would stop all reclamation. */
  static Path prepareLockFile(Path root) throws IOException {
    Path file = root.resolve(LOCK_FILE_NAME);
    if (!Files.exists(file) && ByteLock.createFile(file)) {
      // The collector must be able to open a file that root has created.
      Files.setOwner(file, Files.getOwner(root));
    }
    return file;
  }

  /** The collector creates the directory too, because NFS would cache its absence. */
  private static Path prepareDirectory(Path root) throws IOException {
    Path directory = root.resolve(DIRECTORY_NAME);
    if (!Files.exists(directory)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Files.setOwner(directory, Files.getOwner(root));
    }
    return directory;
  }

  private void writeFile(Path file, CutBounds cut) throws IOException {
    Path temporaryFile = prepareDirectory(root).resolve(file.getFileName() + ".tmp");
    Files.setOwner(Files.createFile(temporaryFile), Files.getOwner(root));
    Files.write(
        temporaryFile, cut.toByteArray(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getFile(long holdId) {
    return root.resolve(DIRECTORY_NAME).resolve(Long.toString(holdId));
  }

  private static ByteLock lockShared(Path root, long id) throws IOException {
    try {
      return ByteLock.acquire(prepareLockFile(root), id, ByteLock.Mode.SHARED);
    } catch (AccessDeniedException e) {
      throw new AccessDeniedException(
          e.getFile(),
          null,
          "run as the owner of content.directory, or let this account read the file");
    }
  }
}
