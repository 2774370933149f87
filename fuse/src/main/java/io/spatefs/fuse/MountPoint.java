package io.spatefs.fuse;

import com.sun.security.auth.module.UnixSystem;
import io.spatefs.client.MountTable;
import io.spatefs.fuse.libfuse.DirectoryLock;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.FuseSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory on which to mount, where a killed process may have left its mount. */
record MountPoint(Path path) {
  private static final Logger LOGGER = LoggerFactory.getLogger(MountPoint.class);

  interface SessionFactory {
    FuseSession mountAt(Path directory) throws IOException;
  }

  /** Unlike {@link Path#toRealPath}, it sends no request to a mount on {@code directory}. */
  static MountPoint resolve(Path directory) throws IOException {
    return new MountPoint(directory.toFile().getCanonicalFile().toPath());
  }

  /** Returns the mount of Spate that {@link #path} leads to. */
  private Optional<MountTable.Entry> findSpateMount() throws IOException {
    return MountTable.findTopmostEntry(path).filter(MountTable.Entry::isSpate);
  }

  /** Returns the topmost mount if it is one of Spate, and its process has not exited. */
  Optional<MountTable.Entry> findRunningMount() throws IOException {
    return hasDeadMount() ? Optional.empty() : findSpateMount();
  }

  /**
   * Mounts in place of a dead mount, if there is one. That stays until now, because programs would
   * take the directory below it for the namespace: they would miss files, and write to it.
   *
   * @param hadDeadMount whether there was one at the start, which another restart may be replacing
   */
  FuseSession mountSession(boolean hadDeadMount, SessionFactory factory) throws IOException {
    if (!hadDeadMount && !hasDeadMount()) {
      return mountOnDirectory(factory);
    }
    // Without the lock, one of two concurrent restarts could unmount the other's new mount.
    try (DirectoryLock _ = new DirectoryLock(Objects.requireNonNull(path.getParent()))) {
      if (!hasDeadMount()) {
        return mountOnDirectory(factory);
      }
      LOGGER.warn("replacing the dead mount at {}", path);
      if (new UnixSystem().getUid() == 0) {
        return mountAndReplace(factory);
      }
      // fusermount3 cannot mount on a dead mount.
      Process unmount =
          new ProcessBuilder("fusermount3", "-u", "-z", path.toString()).inheritIO().start();
      if (unmount.onExit().join().exitValue() != 0) {
        throw new IOException("fusermount3 cannot detach the dead mount at " + path);
      }
      return mountOnDirectory(factory);
    }
  }

  private FuseSession mountOnDirectory(SessionFactory factory) throws IOException {
    // Opening the directory would wait for another mount's process.
    requireNoSpateMount();
    // Without the lock, concurrent first mounts could stack. The parent may not be readable.
    try (DirectoryLock _ = new DirectoryLock(path)) {
      requireNoSpateMount();
      return factory.mountAt(path);
    }
  }

  private void requireNoSpateMount() throws IOException {
    if (findSpateMount().isPresent()) {
      throw new IOException("another process has mounted " + path + " meanwhile");
    }
  }

  private FuseSession mountAndReplace(SessionFactory factory) throws IOException {
    Path stagingDirectory = Files.createTempDirectory("spate-mount-");
    try {
      FuseSession session = factory.mountAt(stagingDirectory);
      // After another's unmount, the topmost mount could be the file system below the dead one.
      if (!hasDeadMount()) {
        session.close();
        return mountOnDirectory(factory);
      }
      session.replaceMount(path);
      return session;
    } finally {
      Files.delete(stagingDirectory);
    }
  }

  /** The kernel caches no statfs(2), and gives ENOTCONN only once the connection has ended. */
  boolean hasDeadMount() throws IOException {
    if (findSpateMount().isEmpty()) {
      return false;
    }
    try {
      var _ = Files.getFileStore(path).getTotalSpace();
      return false;
    } catch (IOException e) {
      return Errno.findCause(e, Errno.ENOTCONN).isPresent();
    }
  }
}
