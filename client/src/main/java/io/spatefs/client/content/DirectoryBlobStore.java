package io.spatefs.client.content;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;

/**
 * Keeps each blob in a file {@code XXX/FILE_ID-KEY} of a directory that all clients mount.
 *
 * <p>Only the directory's owner, who runs the collector, can list it. A blob is readable by whoever
 * knows its name and writable by nobody, and the sticky bit stops a reader from replacing it.
 */
public final class DirectoryBlobStore implements BlobStore {
  private static final int SUBDIRECTORY_COUNT = 1024;
  private static final int ROOT_MODE = 0711;
  private static final int SUBDIRECTORY_MODE = 01733;
  private static final int BLOB_MODE = 0444;

  private final Path root;

  public DirectoryBlobStore(Path root) {
    this.root = root;
  }

  public DirectoryBlobStore(Settings settings) {
    this(settings.getPath(Setting.CONTENT_DIRECTORY));
  }

  /** Creates the subdirectories. Clients never do, because a directory's owner can list it. */
  public void createLayout() throws IOException {
    setMode(Files.createDirectories(root), ROOT_MODE);
    for (int index = 0; index < SUBDIRECTORY_COUNT; index++) {
      // Private from the start: a descriptor opened before the chmod could list it later.
      setMode(
          Files.createDirectories(
              getSubdirectory(index),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"))),
          SUBDIRECTORY_MODE);
    }
    syncDirectory(root);
  }

  @Override
  public WritableBlob createBlob(long fileId, ByteString key) throws IOException {
    Path path = getBlobPath(fileId, key);
    requireLayout(key);
    return new FileBlob(
        path,
        FileChannel.open(
            path,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE));
  }

  @Override
  public Blob openBlob(long fileId, ByteString key) throws IOException {
    Path path = getBlobPath(fileId, key);
    return new FileBlob(path, openForReading(path));
  }

  @Override
  public boolean deleteBlob(long fileId, ByteString key) throws IOException {
    requireLayout(key);
    Path path = getBlobPath(fileId, key);
    // A user who put a directory there must not block the collection of a partition.
    return !Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS) && Files.deleteIfExists(path);
  }

  @Override
  public Capacity getCapacity() throws IOException {
    FileStore store = Files.getFileStore(root);
    return new Capacity(store.getTotalSpace(), store.getUsableSpace());
  }

  private void requireLayout(ByteString key) throws IOException {
    if (!Files.isDirectory(getSubdirectory(key))) {
      throw new IOException(
          "content.directory "
              + root
              + " is not mounted, or 'spate collector' has not prepared it");
    }
  }

  private Path getBlobPath(long fileId, ByteString key) {
    return getSubdirectory(key).resolve(fileId + "-" + HexFormat.of().formatHex(key.toByteArray()));
  }

  private Path getSubdirectory(ByteString key) {
    return getSubdirectory(Math.floorMod(key.asReadOnlyByteBuffer().getInt(), SUBDIRECTORY_COUNT));
  }

  private Path getSubdirectory(int index) {
    return root.resolve(HexFormat.of().toHexDigits(index, 3));
  }

  /** A symbolic link in place of a blob would make the reader disclose a file of its own. */
  private static FileChannel openForReading(Path path) throws IOException {
    return FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
  }

  private static void setMode(Path path, int mode) throws IOException {
    Files.setAttribute(path, "unix:mode", mode);
  }

  /**
   * Only its owner can open a directory. Other users rely on the fsync of a new file to persist its
   * name, as it does on ext4, XFS, Btrfs and NFS.
   */
  private static void syncDirectory(Path directory) throws IOException {
    if (Files.isReadable(directory)) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  private static final class FileBlob implements WritableBlob {
    private final Path path;
    private FileChannel channel;
    private long length;
    private boolean closed;

    FileBlob(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public void readFully(ByteBuffer destination, long position) throws IOException {
      long end = position + destination.remaining();
      while (destination.hasRemaining()) {
        if (getReadChannel().read(destination, end - destination.remaining()) < 0) {
          throw new IOException(
              "a blob in " + path.getParent() + " is shorter than " + end + " bytes");
        }
      }
    }

    /** Interrupting one reader closes the channel, which must not fail later reads. */
    private synchronized FileChannel getReadChannel() throws IOException {
      if (!closed && !channel.isOpen()) {
        channel = openForReading(path);
      }
      return channel;
    }

    @Override
    public synchronized long append(ByteBuffer source) throws IOException {
      long offset = length;
      while (source.hasRemaining()) {
        length += channel.write(source, length);
      }
      return offset;
    }

    @Override
    public synchronized void appendGap(long gapLength) {
      length += gapLength;
    }

    @Override
    public synchronized void seal() throws IOException {
      setMode(path, BLOB_MODE);
      channel.force(true);
      syncDirectory(requireNonNull(path.getParent()));
    }

    @Override
    public synchronized void close() throws IOException {
      closed = true;
      channel.close();
    }
  }
}
