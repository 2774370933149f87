package io.spatefs.client.content;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;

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

  /** The kernel reuses the lowest free descriptor, so the last one found usually matches again. */
  private static volatile String lastDescriptor = "0";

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
        throw createChangedException("it is shorter");
      }
    }
    requireUnchanged();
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

  private FileChannel openChannel() throws IOException {
    FileChannel opened;
    try {
      // Opening a FIFO would block.
      if (!Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
          .isRegularFile()) {
        throw createChangedException("it is not a regular file");
      }
      opened = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
    } catch (NoSuchFileException e) {
      throw new ContentException(
          ContentException.Kind.MISSING, "the adopted source " + path + " is missing");
    } catch (AccessDeniedException e) {
      throw new AccessDeniedException(
          path.toString(),
          null,
          "this account cannot open the adopted source; one that can must run 'spate fs rewrite'");
    }
    try {
      descriptor = findDescriptor(opened);
      requireUnchanged();
      if (source.getInode() == 0 && !Files.readSymbolicLink(descriptor).equals(path)) {
        throw createChangedException("its path has a symbolic link");
      }
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  private void requireUnchanged() throws IOException {
    String change = ExternalSources.describeChange(source, descriptor);
    if (change != null) {
      throw createChangedException(change);
    }
  }

  private ContentException createChangedException(String change) {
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
    String candidate = lastDescriptor;
    if (hasState(candidate, expected)) {
      return DESCRIPTORS.resolve(candidate);
    }
    try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTORS)) {
      for (Path link : links) {
        candidate = String.valueOf(link.getFileName());
        if (hasState(candidate, expected)) {
          lastDescriptor = candidate;
          return link;
        }
      }
    }
    throw new IOException("the descriptor of an adopted source is not in " + DESCRIPTOR_STATES);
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
