package io.spatefs.client.content;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Copies between open files and streams. */
public final class ContentStreams {
  private static final int BUFFER_BYTES = 128 << 10;

  private ContentStreams() {}

  /** Appends all of {@code source} and closes {@code file}. A failure publishes nothing. */
  public static void appendAndClose(InputStream source, OpenFile file) throws IOException {
    try (file) {
      try {
        appendAll(source, file);
      } catch (IOException | RuntimeException e) {
        file.abandonWriter();
        throw e;
      }
    }
  }

  static void appendAll(InputStream source, OpenFile file) throws IOException {
    if (file.isFirstEditFinal()) {
      // Only the fingerprint is needed, so a full disk cannot hide the stored outcome.
      source.transferTo(OutputStream.nullOutputStream());
    } else {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length; (length = source.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        file.append(ByteBuffer.wrap(buffer, 0, length));
      }
    }
    file.commitIfEmpty();
  }

  /** Copies the bytes {@code [start, end)} of {@code file}, which must have that many. */
  public static void copyRange(OpenFile file, long start, long end, OutputStream destination)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, end - start)];
    for (long offset = start; offset < end; ) {
      int length =
          file.read(
              ByteBuffer.wrap(buffer, 0, (int) Math.min(buffer.length, end - offset)), offset);
      destination.write(buffer, 0, length);
      offset += length;
    }
  }
}
