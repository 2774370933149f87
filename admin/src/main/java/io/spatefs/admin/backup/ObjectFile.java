package io.spatefs.admin.backup;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** The copy of one object in a file of its own: its bytes, followed by their CRC-32C. */
record ObjectFile(Path path) implements ArchiveBucket.Copy {
  private static final int TRAILER_BYTES = Integer.BYTES;

  /**
   * Copies {@code source}, and returns its length. The caller syncs the directory.
   *
   * @throws IOException only if reading fails. A failure to write is unchecked.
   */
  long writeObject(InputStream source, Path temporaryFile) throws IOException {
    CheckedInputStream checked = new CheckedInputStream(source, new CRC32C());
    try (StagedFile file = new StagedFile(temporaryFile, path)) {
      long length = file.appendAll(checked);
      file.append(
          ByteBuffer.allocate(TRAILER_BYTES).putInt((int) checked.getChecksum().getValue()).flip());
      file.publish(BlobArchive.FILE_MODE);
      return length;
    }
  }

  @Override
  public InputStream openStream() throws IOException {
    FileChannel channel = FileChannel.open(path, StandardOpenOption.READ);
    long length = Math.max(0, channel.size() - TRAILER_BYTES);
    return new CheckedInputStream(
        ByteStreams.limit(Channels.newInputStream(channel), length), new CRC32C()) {
      @Override
      public int read(byte[] buffer, int offset, int count) throws IOException {
        int readCount = super.read(buffer, offset, count);
        if (readCount < 0) {
          ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
          if (length == 0
              || channel.read(trailer, length) < TRAILER_BYTES
              || trailer.getInt(0) != (int) getChecksum().getValue()) {
            throw BlobArchive.createDamageError(path);
          }
        }
        return readCount;
      }
    };
  }
}
