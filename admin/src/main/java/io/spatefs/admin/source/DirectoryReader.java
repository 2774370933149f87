package io.spatefs.admin.source;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads the metadata of a local directory tree, without following symbolic links. */
public final class DirectoryReader implements EntryReader {
  private final Path directory;
  private final TaskForker forker;
  private final Consumer<String> warnings;

  public DirectoryReader(Path directory, int threadCount, Consumer<String> warnings) {
    this.directory = directory;
    this.warnings = warnings;
    forker = new TaskForker(threadCount, Thread.ofPlatform().daemon().factory());
  }

  @Override
  public void readEntries(EntrySink sink) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    try (TaskForker.Group group = forker.openGroup()) {
      readEntry(directory.toRealPath(), "/", sink, group);
    }
  }

  private void readEntry(Path file, String path, EntrySink sink, TaskForker.Group siblings)
      throws IOException {
    PosixFileAttributes local =
        Files.readAttributes(file, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (local.isOther()) {
      warnings.accept(file + ": skipped a device, pipe or socket");
      return;
    }
    long mtimeMicros = local.lastModifiedTime().to(TimeUnit.MICROSECONDS);
    Attributes.Builder attributes =
        Attributes.newBuilder()
            .setMode((Integer) Files.getAttribute(file, "unix:mode", NOFOLLOW_LINKS) & 07777)
            .setOwner(local.owner().getName())
            .setGroup(local.group().getName())
            .setMtimeMicros(mtimeMicros)
            .setCtimeMicros(mtimeMicros);
    try {
      if (local.isSymbolicLink()) {
        attributes
            .setType(EntryType.SYMLINK)
            .setSymlinkTarget(decodePath(Files.readSymbolicLink(file)));
      } else if (local.isDirectory()) {
        attributes.setType(EntryType.DIRECTORY);
      } else {
        attributes.setSize(local.size());
      }
      sink.addEntry(SpatePath.parse(path), attributes.build(), decodePath(file));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    if (local.isDirectory()) {
      siblings.forkTask(() -> readChildren(file, path, sink));
    }
  }

  private void readChildren(Path parent, String path, EntrySink sink) throws IOException {
    try (TaskForker.Group group = forker.openGroup();
        DirectoryStream<Path> children = Files.newDirectoryStream(parent)) {
      for (Path child : children) {
        readEntry(child, path + "/" + child.getFileName(), sink, group);
      }
    }
  }

  /** The JDK substitutes U+FFFD for invalid bytes, and such a string names a different path. */
  private static String decodePath(Path path) {
    String text = path.toString();
    if (text.contains("\uFFFD") && !Path.of(text).equals(path)) {
      throw new IllegalArgumentException("'" + text + "' is not valid UTF-8");
    }
    return text;
  }
}
