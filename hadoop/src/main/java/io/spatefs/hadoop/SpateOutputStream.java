package io.spatefs.hadoop;

import io.spatefs.client.content.OpenFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.hadoop.fs.FSExceptionMessages;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.Syncable;
import org.jspecify.annotations.Nullable;

/** Appends to a file. {@link #hflush}, {@link #hsync} and {@link #close} publish durably. */
final class SpateOutputStream extends OutputStream implements Syncable, StreamCapabilities {
  private static final int BUFFER_BYTES = 32 << 10;

  private final Path path;
  private final OpenFile file;
  private final Consumer<SpateOutputStream> closeListener;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private boolean closed;
  private @Nullable Exception closeFailure;

  SpateOutputStream(Path path, OpenFile file, Consumer<SpateOutputStream> closeListener) {
    this.path = path;
    this.file = file;
    this.closeListener = closeListener;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (closed) {
      throw new PathIOException(path.toString(), FSExceptionMessages.STREAM_IS_CLOSED);
    }
    if (length > buffer.remaining()) {
      flush();
    }
    if (length > buffer.remaining()) {
      file.append(ByteBuffer.wrap(bytes, offset, length));
    } else {
      buffer.put(bytes, offset, length);
    }
  }

  @Override
  public synchronized void flush() throws IOException {
    if (!closed && buffer.position() > 0) {
      file.append(buffer.duplicate().flip());
      buffer.clear();
    }
  }

  @Override
  public void hflush() throws IOException {
    hsync();
  }

  @Override
  public synchronized void hsync() throws IOException {
    requireNoCloseFailure();
    flush();
    HadoopErrors.runTranslated(path, file::publish);
  }

  @Override
  public boolean hasCapability(String capability) {
    return "hsync".equalsIgnoreCase(capability) || "hflush".equalsIgnoreCase(capability);
  }

  @Override
  public synchronized void close() throws IOException {
    requireNoCloseFailure();
    try (Closeable unusedFile = () -> HadoopErrors.runTranslated(path, file::close)) {
      flush();
    } catch (IOException | RuntimeException e) {
      closeFailure = e;
      throw e;
    } finally {
      closed = true;
      // Last, so that the file system waits for a close that is in progress.
      closeListener.accept(this);
    }
  }

  /** The file system may have closed this stream in another thread than its owner's. */
  private void requireNoCloseFailure() throws IOException {
    if (closeFailure != null) {
      throw new IOException(
          path + " was closed without its last writes: " + closeFailure.getMessage(), closeFailure);
    }
  }
}
