package io.spatefs.store.disk;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations that survive a power loss. */
public final class DurableFiles {
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private DurableFiles() {}

  /** Calls fsync on a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Also syncs the entries of an existing directory, whose last sync may have failed. */
  public static void createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    syncPath(directory);
    syncParent(directory);
  }

  public static void replaceFile(Path file, byte[] content) throws IOException {
    replaceFile(file, ByteSource.wrap(content));
  }

  /** Writes every byte anew, unlike a file copy, which may share the blocks of its source. */
  public static void replaceFile(Path file, ByteSource content) throws IOException {
    Path temporaryFile = getTemporaryPath(file);
    try {
      content.copyTo(MoreFiles.asByteSink(temporaryFile));
      syncPath(temporaryFile);
      renamePath(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  public static void renamePath(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent(target);
  }

  /** Deletes {@code directory}, if it exists, such that a crash never leaves a part of it. */
  public static void deleteDirectory(Path directory) throws IOException {
    Path temporaryDirectory = getTemporaryPath(directory);
    if (Files.exists(temporaryDirectory)) {
      MoreFiles.deleteRecursively(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    if (Files.exists(directory)) {
      renamePath(directory, temporaryDirectory);
      deleteDirectory(directory);
    }
  }

  private static Path getTemporaryPath(Path path) {
    return path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
  }

  private static void syncParent(Path path) throws IOException {
    syncPath(path.toAbsolutePath().resolveSibling(""));
  }
}
