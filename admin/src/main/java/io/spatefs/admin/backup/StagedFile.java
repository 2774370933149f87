package io.spatefs.admin.backup;

import static java.util.Objects.requireNonNull;

import io.spatefs.protocol.config.FileErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * A copy that gets its name once it is complete and synced. Failures to write it are unchecked, so
 * that a full disk ends the command, while an unreadable source is only reported.
 */
final class StagedFile implements AutoCloseable {

  private interface WriteStep {
    void run() throws IOException;
  }

  private final Path temporaryPath;
  private final Path path;
  private final FileChannel channel;
  private long length;
  private boolean published;

  /** Replaces what an interrupted command left at {@code temporaryPath}. */
  StagedFile(Path temporaryPath, Path path) {
    this.temporaryPath = temporaryPath;
    this.path = path;
    try {
      Files.deleteIfExists(temporaryPath);
      channel =
          FileChannel.open(temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Appends a hole up to {@code endOffset}, and returns its length. */
  long extendTo(long endOffset) {
    long holeLength = endOffset - length;
    length = endOffset;
    return holeLength;
  }

  void append(ByteBuffer bytes) {
    runStep(
        () -> {
          while (bytes.hasRemaining()) {
            length += channel.write(bytes, length);
          }
        });
  }

  /** Syncs and renames the file. The caller syncs the directory. */
  void publish(int mode) {
    runStep(
        () -> {
          if (channel.size() < length) {
            channel.write(ByteBuffer.allocate(1), length - 1);
          }
          Files.setAttribute(temporaryPath, "unix:mode", mode);
          channel.force(true);
          Path directory = requireNonNull(path.getParent());
          if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory);
          }
          Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        });
    published = true;
  }

  @Override
  public void close() {
    runStep(
        () -> {
          channel.close();
          if (!published) {
            Files.deleteIfExists(temporaryPath);
          }
        });
  }

  private void runStep(WriteStep step) {
    try {
      step.run();
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private UncheckedIOException createFailure(IOException cause) {
    return new UncheckedIOException(
        "cannot write " + path + ": " + FileErrors.getReason(cause), cause);
  }
}
