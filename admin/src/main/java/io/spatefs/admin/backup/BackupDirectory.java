package io.spatefs.admin.backup;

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
    DurableFiles.createDirectory(root);
    if (!Files.exists(root.resolve(LOCK_FILE_NAME)) && listGenerations().isEmpty()) {
      for (Path child : listChildren("*")) {
        if (!child.endsWith("lost+found")) {
          throw new IOException(root + " is not empty, and holds no backup");
        }
      }
    }
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    FileChannel channel = tryLock(LOCK_FILE_NAME);
    if (channel == null) {
      throw new IOException("another backup is writing to " + root);
    }
    if (!Files.exists(root.resolve(READER_LOCK_FILE_NAME))) {
      Files.createFile(root.resolve(READER_LOCK_FILE_NAME));
    }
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
    return tryLock(READER_LOCK_FILE_NAME);
  }

  private @Nullable FileChannel tryLock(String fileName) throws IOException {
    FileChannel channel =
        FileChannel.open(
            root.resolve(fileName), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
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
        Files.delete(file);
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
