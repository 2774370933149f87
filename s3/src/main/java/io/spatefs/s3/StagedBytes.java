package io.spatefs.s3;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * The bytes of an object that is not stored yet: in memory while they are few, and else in an
 * unlinked temporary file. Thread-safe.
 */
final class StagedBytes implements Closeable {
  /** The first segment of a blob's writer, and its hashes. */
  private static final int MAX_MEMORY_BYTES = 260 << 10;

  private static final int READ_BUFFER_BYTES = 128 << 10;

  private byte[] memory = new byte[0];

  /** Not a channel, which the interrupt of one thread would close for all. */
  private @Nullable RandomAccessFile file;

  private long length;
  private boolean closed;

  synchronized long getLength() {
    return length;
  }

  /** Appends all of {@code source}, or has no effect. */
  synchronized void append(ByteBuffer source) throws IOException {
    requireOpen();
    int count = source.remaining();
    if (file == null && length + count <= MAX_MEMORY_BYTES) {
      memory = Arrays.copyOf(memory, (int) length + count);
      source.get(memory, (int) length, count);
    } else {
      ByteBuffer bytes =
          source.hasArray() ? source : ByteBuffer.allocate(count).put(source.duplicate()).flip();
      RandomAccessFile output = file != null ? file : createFile();
      output.seek(length);
      output.write(bytes.array(), bytes.arrayOffset() + bytes.position(), count);
      source.position(source.limit());
    }
    length += count;
  }

  /** The range must exist. */
  synchronized void readFully(long position, byte[] destination, int start, int count)
      throws IOException {
    requireOpen();
    if (file == null) {
      System.arraycopy(memory, (int) position, destination, start, count);
    } else {
      file.seek(position);
      file.readFully(destination, start, count);
    }
  }

  /** Returns a body that streams {@code [start, end)}, as often as it is needed. */
  RequestBody createBody(long start, long end) {
    int bufferLength = (int) Math.min(READ_BUFFER_BYTES, end - start + 1);
    return RequestBody.fromContentProvider(
        () -> new BufferedInputStream(new RangeStream(start, end), bufferLength),
        end - start,
        "application/octet-stream");
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    memory = new byte[0];
    if (file != null) {
      file.close();
    }
  }

  private RandomAccessFile createFile() throws IOException {
    Path path = Files.createTempFile("spate-upload-", null);
    RandomAccessFile created;
    try {
      created = new RandomAccessFile(path.toFile(), "rw");
    } finally {
      Files.delete(path);
    }
    try {
      created.write(memory);
    } catch (IOException e) {
      created.close();
      throw e;
    }
    file = created;
    memory = new byte[0];
    return created;
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("the blob is closed");
    }
  }

  private final class RangeStream extends InputStream {
    private final long end;
    private long position;

    RangeStream(long start, long end) {
      position = start;
      this.end = end;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] destination, int start, int maxCount) throws IOException {
      if (position == end) {
        return -1;
      }
      int count = (int) Math.min(maxCount, end - position);
      readFully(position, destination, start, count);
      position += count;
      return count;
    }
  }
}
