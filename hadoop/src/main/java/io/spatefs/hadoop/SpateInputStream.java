package io.spatefs.hadoop;

import io.spatefs.client.content.OpenFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.fs.FSExceptionMessages;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileSystem;

/** Reads one version of a file. Unbuffered. */
final class SpateInputStream extends FSInputStream {
  private final OpenFile file;
  private final FileSystem.Statistics statistics;
  private long position;
  private boolean closed;

  SpateInputStream(OpenFile file, FileSystem.Statistics statistics) {
    this.file = file;
    this.statistics = statistics;
  }

  @Override
  public synchronized void seek(long target) throws IOException {
    requireOpen();
    if (target < 0 || target > file.getSize()) {
      throw new EOFException(
          "cannot seek to " + target + " in a file of " + file.getSize() + " bytes");
    }
    position = target;
  }

  @Override
  public synchronized long getPos() {
    return position;
  }

  @Override
  public boolean seekToNewSource(long target) {
    return false;
  }

  @Override
  public synchronized int available() throws IOException {
    requireOpen();
    return (int) Math.min(Integer.MAX_VALUE, file.getSize() - position);
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public synchronized int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = read(position, buffer, offset, length);
    position += Math.max(0, byteCount);
    return byteCount;
  }

  @Override
  public int read(long start, byte[] buffer, int offset, int length) throws IOException {
    validatePositionedReadArgs(start, buffer, offset, length);
    int byteCount = file.read(ByteBuffer.wrap(buffer, offset, length), start);
    statistics.incrementBytesRead(Math.max(0, byteCount));
    return byteCount;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    file.close();
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException(FSExceptionMessages.STREAM_IS_CLOSED);
    }
  }
}
