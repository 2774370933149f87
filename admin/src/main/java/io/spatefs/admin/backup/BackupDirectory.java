package io.spatefs.admin.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.store.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The generations of a backup, and the blobs that they share. A new generation only adds files, so
 * its failure cannot damage an earlier one. A backup of format 1 is generation 0.
 */
record BackupDirectory(Path root) {
  private static final String LOCK_FILE_NAME = "backup.lock";
  private static final String READER_LOCK_FILE_NAME = "restore.lock";
  private static final String GENERATION_PREFIX = "generation-";
  private static final Pattern GENERATION_NAME = Pattern.compile(GENERATION_PREFIX + "(\\d{1,9})");

  /** Creates the directory if necessary, and excludes other writers until the result is closed. */
  Closeable lockForWriting() throws IOException {
    return lockRange(0, Long.MAX_VALUE);
  }

  /**
   * Like {@link #lockForWriting}, but admits the other shares. They take turns on byte 0 of the
   * returned channel.
   */
  FileChannel lockShare(WorkShare share) throws IOException {
    return lockRange(1L + share.index(), 1);
  }

  private FileChannel lockRange(long position, long size) throws IOException {
    DurableFiles.createDirectory(root);
    // Listed first, because another share creates the lock file before any other.
    List<Path> children = listChildren("*");
    if (!Files.exists(root.resolve(LOCK_FILE_NAME)) && listGenerations().isEmpty()) {
      for (Path child : children) {
        if (!child.endsWith("lost+found")) {
          throw new IOException(root + " is not empty, and holds no backup");
        }
      }
    }
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    FileChannel channel = tryLock(LOCK_FILE_NAME, position, size);
    if (channel == null) {
      throw new IOException("another backup is writing to " + root);
    }
    var _ = root.resolve(READER_LOCK_FILE_NAME).toFile().createNewFile();
    return channel;
  }

  /** Keeps all generations and blobs until the result is closed. Needs no write access. */
  Closeable lockForReading(PrintWriter warnings) throws IOException {
    Path file = root.resolve(READER_LOCK_FILE_NAME);
    // This version deletes nothing from the directory of an earlier format, which lacks the file.
    if (!Files.exists(file)) {
      return () -> {};
    }
    FileChannel channel = FileChannel.open(file, StandardOpenOption.READ);
    try {
      channel.lock(0, Long.MAX_VALUE, /* shared= */ true);
    } catch (IOException e) {
      // A copy on a file system without locks must remain restorable.
      warnings.printf(
          "warning: cannot lock %s, so run no 'backup --keep' now: %s%n", file, e.getMessage());
    }
    return channel;
  }

  /** Returns null while a restore is reading. */
  @Nullable Closeable tryLockForDeletion() throws IOException {
    return tryLock(READER_LOCK_FILE_NAME, 0, Long.MAX_VALUE);
  }

  private @Nullable FileChannel tryLock(String fileName, long position, long size)
      throws IOException {
    FileChannel channel =
        FileChannel.open(
            root.resolve(fileName), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock(position, size, /* shared= */ false) != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // This process holds the lock.
    }
    channel.close();
    return null;
  }

  BlobArchive openArchive() {
    return new BlobArchive(root.resolve("blobs"));
  }

  /** Returns the directories of the complete generations, by number. */
  NavigableMap<Integer, Path> listGenerations() throws IOException {
    NavigableMap<Integer, Path> generations = listNumberedDirectories();
    generations.put(0, root);
    for (var directories = generations.values().iterator(); directories.hasNext(); ) {
      if (!Manifest.existsIn(directories.next())) {
        directories.remove();
      }
    }
    return generations;
  }

  /** Opens generation {@code number}, or the latest if it is null. */
  Generation openGeneration(@Nullable Integer number) throws IOException {
    NavigableMap<Integer, Path> generations = listGenerations();
    if (generations.isEmpty()) {
      throw new IOException(root + " is not a complete backup: it has no " + Manifest.FILE_NAME);
    }
    int selected = number == null ? generations.lastKey() : number;
    Path directory = generations.get(selected);
    if (directory == null) {
      throw new IOException(
          "--generation is %d; expected one of %s".formatted(selected, generations.keySet()));
    }
    return new Generation(directory, Manifest.readFrom(directory));
  }

  /** Skips damaged manifests, unless all are. */
  Generation openLatestReadable() throws IOException {
    for (int number : listGenerations().descendingKeySet()) {
      try {
        return openGeneration(number);
      } catch (IOException _) {
        // An earlier generation identifies the cluster too.
      }
    }
    return openGeneration(null);
  }

  /** Returns the cut marker of the latest complete generation that has one. */
  @Nullable Long findLatestCutMarker() throws IOException {
    for (Path directory : listGenerations().descendingMap().values()) {
      Long marker = Generation.findCutMarker(directory);
      if (marker != null) {
        return marker;
      }
    }
    return null;
  }

  /** Returns the last generation if it is incomplete, and was begun by a share. */
  @Nullable PendingGeneration findPendingGeneration() throws IOException {
    Map.Entry<Integer, Path> last = listNumberedDirectories().lastEntry();
    return last == null || Manifest.existsIn(last.getValue())
        ? null
        : PendingGeneration.findIn(last.getValue());
  }

  /** Deletes what interrupted commands left, and returns the next generation's new directory. */
  Path createGeneration() throws IOException {
    for (Path directory : listNumberedDirectories().values()) {
      if (!Manifest.existsIn(directory)) {
        deleteFiles(directory);
      }
    }
    NavigableMap<Integer, Path> generations = listGenerations();
    int number = generations.isEmpty() ? 1 : generations.lastKey() + 1;
    Path directory = root.resolve(String.format(Locale.ROOT, "%s%06d", GENERATION_PREFIX, number));
    DurableFiles.createDirectory(directory);
    return directory;
  }

  void deleteGeneration(int number) throws IOException {
    deleteFiles(Objects.requireNonNull(listGenerations().get(number)));
  }

  /** Deletes the manifest first, so that an interruption leaves an incomplete generation. */
  private void deleteFiles(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(Manifest.FILE_NAME));
    DurableFiles.syncPath(directory);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, directory.equals(root) ? Segment.GLOB : "*")) {
      for (Path file : files) {
        MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    if (!directory.equals(root)) {
      Files.delete(directory);
    }
  }

  private NavigableMap<Integer, Path> listNumberedDirectories() throws IOException {
    NavigableMap<Integer, Path> directories = new TreeMap<>();
    for (Path child : listChildren(GENERATION_PREFIX + "*")) {
      Matcher matcher = GENERATION_NAME.matcher(String.valueOf(child.getFileName()));
      if (matcher.matches()) {
        directories.put(Integer.parseInt(matcher.group(1)), child);
      }
    }
    return directories;
  }

  private List<Path> listChildren(String glob) throws IOException {
    List<Path> children = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(root, glob)) {
      stream.forEach(children::add);
    }
    return children;
  }
}
