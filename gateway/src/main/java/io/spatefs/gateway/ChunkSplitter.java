package io.spatefs.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;

/**
 * Splits the large chunks of an encoded request body. The JDK's decoder keeps only 32 bits of a
 * chunk's size, and can then take a part of the body for all of it.
 */
final class ChunkSplitter extends InputStream {
  private static final long MAX_CHUNK_BYTES = 1 << 30;
  private static final int MAX_HEADER_BYTES = 2048;
  private static final String LINE_END = "\r\n";

  private final InputStream encoded;
  private final byte[] singleByte = new byte[1];
  private ByteArrayInputStream header = new ByteArrayInputStream(new byte[0]);

  /** The bytes to pass on after {@code header}. */
  private long copyByteCount;

  /** The bytes of the client's chunk that no header covers yet. */
  private long remainingByteCount;

  ChunkSplitter(InputStream encoded) {
    this.encoded = encoded;
  }

  /** Inserts a splitter below the decoder. Needs {@code --add-opens=java.base/java.io}. */
  static void attachTo(HttpExchange exchange) {
    if (exchange.getRequestHeaders().containsKey("Transfer-Encoding")) {
      try {
        Field source = FilterInputStream.class.getDeclaredField("in");
        source.setAccessible(true);
        InputStream decoder = exchange.getRequestBody();
        source.set(decoder, new ChunkSplitter((InputStream) source.get(decoder)));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("FilterInputStream.in is not accessible", e);
      }
    }
  }

  @Override
  public int read() throws IOException {
    return read(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (copyByteCount == 0) {
      startChunk();
    }
    if (header.available() > 0) {
      return header.read(buffer, offset, length);
    }
    int byteCount = encoded.read(buffer, offset, (int) Math.min(length, copyByteCount));
    copyByteCount -= Math.max(0, byteCount);
    return byteCount;
  }

  @Override
  public int available() throws IOException {
    return encoded.available();
  }

  private void startChunk() throws IOException {
    boolean continued = remainingByteCount > 0;
    if (!continued) {
      remainingByteCount = readChunkSize();
    }
    long size = Math.min(remainingByteCount, MAX_CHUNK_BYTES);
    remainingByteCount -= size;
    copyByteCount = size + (remainingByteCount == 0 ? LINE_END.length() : 0);
    String text = (continued ? LINE_END : "") + Long.toHexString(size) + LINE_END;
    header = new ByteArrayInputStream(text.getBytes(US_ASCII));
  }

  private long readChunkSize() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next; (next = encoded.read()) != '\n'; line.append((char) next)) {
      if (next < 0 || line.length() == MAX_HEADER_BYTES) {
        throw new IOException("the request's body has an incomplete chunk header");
      }
    }
    Long size = Longs.tryParse(line.toString().split(";", 2)[0].strip(), 16);
    if (size == null || size < 0) {
      throw new IOException("the request's body has an invalid chunk size");
    }
    return size;
  }
}
