package io.spatefs.client.content;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;

/**
 * Reads an adopted file where it lies, and fails if it has changed.
 *
 * <p>Every check is of the open file, not of its path. Otherwise whoever can write a directory on
 * the path could swap in a link, and make a gateway or a shared mount read a file for them.
 */
final class SourceReader implements ExtentReader {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
  private static final Path DESCRIPTOR_STATES = Path.of("/proc/self/fdinfo");
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * The kernel reuses the lowest free descriptor, so one of the last ones found usually matches
   * again. A search of all descriptors takes a millisecond.
   */
  private static final Map<String, Boolean> RECENT_DESCRIPTORS = new LruMap<>(64);

  private final ExternalSource source;
  private final Path path;
  private FileChannel channel;
  private Path descriptor = DESCRIPTORS;

  SourceReader(ExternalSource source) throws IOException {
    this.source = source;
    path = ExternalSources.getPath(source);
    channel = openChannel();
  }

  @Override
  public void readFully(Extent extent, long blobOffset, ByteBuffer destination) throws IOException {
    if (!channel.isOpen()) {
      // An interrupted read closes the channel.
      channel = openChannel();
    }
    long end = blobOffset + destination.remaining();
    while (destination.hasRemaining()) {
      if (channel.read(destination, end - destination.remaining()) < 0) {
        throw createChangedException(path, "it is shorter");
      }
    }
    requireUnchanged(source, path, descriptor);
  }

  /** Deletes the source, unless its name now belongs to another file. */
  void deleteSource() throws IOException {
    Object fileKey = Files.readAttributes(descriptor, BasicFileAttributes.class).fileKey();
    Path name = requireNonNull(path.getFileName());
    try (DirectoryStream<Path> stream =
        Files.newDirectoryStream(requireNonNull(path.getParent()))) {
      SecureDirectoryStream<Path> directory = (SecureDirectoryStream<Path>) stream;
      BasicFileAttributes named =
          directory
              .getFileAttributeView(name, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
              .readAttributes();
      if (named.fileKey().equals(fileKey)) {
        directory.deleteFile(name);
      }
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Checks {@code source} by its path, which is enough for a caller that reads no byte. */
  static void checkSource(ExternalSource source) throws IOException {
    Path path = ExternalSources.getPath(source);
    try {
      requireRegularFile(path);
      path.getFileSystem().provider().checkAccess(path, AccessMode.READ);
      requireUnchanged(source, path, path);
      requireDirectPath(source, path, path);
    } catch (FileSystemException e) {
      throw explainFailure(path, e);
    }
  }

  private FileChannel openChannel() throws IOException {
    FileChannel opened;
    try {
      // Opening a FIFO would block.
      requireRegularFile(path);
      opened = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
    } catch (FileSystemException e) {
      throw explainFailure(path, e);
    }
    try {
      descriptor = findDescriptor(opened);
      requireUnchanged(source, path, descriptor);
      requireDirectPath(source, path, descriptor);
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  private static IOException explainFailure(Path path, FileSystemException failure) {
    if (failure instanceof NoSuchFileException) {
      return new ContentException(
          ContentException.Kind.MISSING, "the adopted source " + path + " is missing");
    }
    return failure instanceof AccessDeniedException
        ? new AccessDeniedException(
            path.toString(),
            null,
            "this account cannot open the adopted source; one that can must run 'spate fs rewrite'")
        : failure;
  }

  private static void requireRegularFile(Path path) throws IOException {
    if (!Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
        .isRegularFile()) {
      throw createChangedException(path, "it is not a regular file");
    }
  }

  private static void requireUnchanged(ExternalSource source, Path path, Path link)
      throws IOException {
    String change = ExternalSources.describeChange(source, link);
    if (change != null) {
      throw createChangedException(path, change);
    }
  }

  /** Without an inode number, only the path identifies the source. */
  private static void requireDirectPath(ExternalSource source, Path path, Path link)
      throws IOException {
    if (source.getInode() == 0
        && !(link.equals(path) ? path.toRealPath() : Files.readSymbolicLink(link)).equals(path)) {
      throw createChangedException(path, "its path has a symbolic link");
    }
  }

  private static ContentException createChangedException(Path path, String change) {
    return new ContentException(
        ContentException.Kind.CHANGED, "the adopted source " + path + " has changed: " + change);
  }

  /**
   * Java has no fstat, so this finds the channel's link in /proc by giving it a unique position.
   */
  private static Path findDescriptor(FileChannel channel) throws IOException {
    long position = (1L << 32) + RANDOM.nextLong(1L << 39);
    channel.position(position);
    String expected = "pos:\t" + position + "\n";
    List<String> recentNames;
    synchronized (RECENT_DESCRIPTORS) {
      recentNames = List.copyOf(RECENT_DESCRIPTORS.keySet());
    }
    for (int index = recentNames.size() - 1; index >= 0; index--) {
      if (hasState(recentNames.get(index), expected)) {
        return rememberDescriptor(recentNames.get(index));
      }
    }
    try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTORS)) {
      for (Path link : links) {
        String name = String.valueOf(link.getFileName());
        if (hasState(name, expected)) {
          return rememberDescriptor(name);
        }
      }
    }
    throw new IOException("the descriptor of an adopted source is not in " + DESCRIPTOR_STATES);
  }

  private static Path rememberDescriptor(String name) {
    synchronized (RECENT_DESCRIPTORS) {
      RECENT_DESCRIPTORS.put(name, true);
    }
    return DESCRIPTORS.resolve(name);
  }

  private static boolean hasState(String descriptorName, String prefix) {
    try {
      return new String(Files.readAllBytes(DESCRIPTOR_STATES.resolve(descriptorName)), US_ASCII)
          .startsWith(prefix);
    } catch (IOException e) {
      // Another thread has closed that descriptor.
      return false;
    }
  }
}
