package io.spatefs.store.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Reads that neither use nor fill the page cache, where the file system allows that. */
public final class DirectFiles {
  /** A multiple of every block size. */
  private static final int ALIGNMENT_BYTES = 1 << 20;

  private static final OpenOption DIRECT = loadDirectOption();

  private DirectFiles() {}

  /** The JDK exports this option, but javac's warning about it cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", e);
    }
  }

  static boolean supportsDirectReads(Path file) {
    try (var _ = FileChannel.open(file, DIRECT)) {
      return true;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** Returns the content of {@code file}, in memory of {@code arena}. */
  public static ByteBuffer readFile(Path file, Arena arena) throws IOException {
    try (FileChannel channel =
        supportsDirectReads(file) ? FileChannel.open(file, DIRECT) : FileChannel.open(file)) {
      long byteCount = channel.size();
      ByteBuffer content =
          arena
              .allocate(Math.ceilDiv(byteCount, ALIGNMENT_BYTES) * ALIGNMENT_BYTES, ALIGNMENT_BYTES)
              .asByteBuffer();
      while (content.position() < byteCount && content.position() % ALIGNMENT_BYTES == 0) {
        if (channel.read(content.limit(content.position() + ALIGNMENT_BYTES)) < 0) {
          break;
        }
      }
      return content.flip();
    }
  }

  /**
   * Throws unless the disk has the bytes that an ordinary read of a small {@code file} returns, and
   * returns their number.
   */
  public static long verifyCachedCopy(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer stored = readFile(file, arena);
      if (!stored.equals(ByteBuffer.wrap(Files.readAllBytes(file)))) {
        throw new IOException(file + " is corrupt: the disk differs from the page cache");
      }
      return stored.remaining();
    }
  }
}
