package io.spatefs.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;

/**
 * Splits the large chunks of an encoded request body. The JDK's decoder keeps only 32 bits of a
 * chunk's size, and can then take a part of the body for all of it. Also drops trailer fields,
 * which that decoder rejects.
 */
final class ChunkSplitter extends InputStream {
  private static final long MAX_CHUNK_BYTES = 1 << 30;
  private static final int MAX_LINE_BYTES = 8192;
  private static final int MAX_TRAILER_FIELD_COUNT = 200;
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

  @Override
  public int read() throws IOException {
    return read(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (copyByteCount == 0 && header.available() == 0) {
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
      if (remainingByteCount == 0) {
        skipTrailer();
        header = new ByteArrayInputStream(("0" + LINE_END + LINE_END).getBytes(US_ASCII));
        return;
      }
    }
    long size = Math.min(remainingByteCount, MAX_CHUNK_BYTES);
    remainingByteCount -= size;
    copyByteCount = size + (remainingByteCount == 0 ? LINE_END.length() : 0);
    String text = (continued ? LINE_END : "") + Long.toHexString(size) + LINE_END;
    header = new ByteArrayInputStream(text.getBytes(US_ASCII));
  }

  private void skipTrailer() throws IOException {
    for (int fieldCount = 0; !readLine().isBlank(); fieldCount++) {
      if (fieldCount == MAX_TRAILER_FIELD_COUNT) {
        throw new ProtocolException(
            "the request has over " + MAX_TRAILER_FIELD_COUNT + " trailer fields");
      }
    }
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next; (next = encoded.read()) != '\n'; line.append((char) next)) {
      if (next < 0 || line.length() == MAX_LINE_BYTES) {
        throw new ProtocolException("the request's body has an incomplete chunk header or trailer");
      }
    }
    return line.toString();
  }

  private long readChunkSize() throws IOException {
    Long size = Longs.tryParse(readLine().split(";", 2)[0].strip(), 16);
    if (size == null || size < 0) {
      throw new ProtocolException("the request's body has an invalid chunk size");
    }
    return size;
  }
}
