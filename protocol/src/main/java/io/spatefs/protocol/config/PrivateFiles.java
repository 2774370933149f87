package io.spatefs.protocol.config;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Local files and directories that hold names, keys or secrets, and so are owner-only. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> DIRECTORY_MODE =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> FILE_MODE =
      PosixFilePermissions.fromString("rw-------");

  private PrivateFiles() {}

  /**
   * Creates {@code directory} with mode 0700, and returns it. An existing one keeps its mode, and
   * new parents follow the umask, because other users may need both.
   */
  public static Path createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory.toAbsolutePath().resolveSibling(""));
    return Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_MODE));
  }

  /** Creates {@code file} with mode 0600, or makes the existing one owner-only, and returns it. */
  public static Path createFile(Path file) throws IOException {
    try {
      Files.createFile(file, PosixFilePermissions.asFileAttribute(FILE_MODE));
    } catch (FileAlreadyExistsException e) {
      if (Files.isRegularFile(file)) {
        restrictTree(file);
      }
    }
    return file;
  }

  /** Calls {@link #restrictTree} for each entry of {@code directory} that matches {@code glob}. */
  public static void restrictMatches(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      for (Path entry : entries) {
        restrictEntry(entry);
      }
    }
  }

  /**
   * Removes the permissions of the group and of others from {@code root} and everything below it.
   * Symbolic links below it are not followed.
   */
  public static void restrictTree(Path root) throws IOException {
    restrictEntry(root.toRealPath());
  }

  private static void restrictEntry(Path path) throws IOException {
    try {
      PosixFileAttributes attributes =
          Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      Set<PosixFilePermission> permissions = attributes.permissions();
      if ((attributes.isRegularFile() || attributes.isDirectory())
          && permissions.retainAll(DIRECTORY_MODE)) {
        setPermissions(path, permissions);
      }
      if (attributes.isDirectory() && Files.isReadable(path)) {
        restrictMatches(path, "*");
      }
    } catch (NoSuchFileException e) {
      // A running process has deleted the entry.
    }
  }

  /** The account may not own {@code path}, such as a mount point. Its children still change. */
  private static void setPermissions(Path path, Set<PosixFilePermission> permissions)
      throws IOException {
    try {
      Files.setPosixFilePermissions(path, permissions);
    } catch (FileSystemException e) {
      LoggerFactory.getLogger(PrivateFiles.class)
          .warn("Cannot make {} owner-only: {}", path, FileErrors.getReason(e));
    }
  }
}
