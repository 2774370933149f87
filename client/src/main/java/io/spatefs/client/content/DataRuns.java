package io.spatefs.client.content;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** The bytes of a file without its aligned blocks of zeros, which a copy leaves as holes. */
public interface DataRuns {
  /** The usual allocation unit of local file systems. Stored checksums depend on it. */
  int BLOCK_BYTES = 4096;

  int BUFFER_BYTES = 32 * BLOCK_BYTES;

  /** Receives runs in file order. Each starts at a multiple of {@link #BLOCK_BYTES}. */
  interface Visitor {
    void visitRun(long offset, ByteBuffer bytes) throws IOException;
  }

  void visitRuns(Visitor visitor) throws IOException;

  /** Returns the runs of {@code stream}, which can be visited once. */
  static DataRuns fromStream(InputStream stream) {
    return visitor -> {
      long offset = 0;
      for (byte[] bytes = stream.readNBytes(BUFFER_BYTES);
          bytes.length > 0;
          bytes = stream.readNBytes(BUFFER_BYTES)) {
        ZeroBlocks.visitData(offset, ByteBuffer.wrap(bytes), visitor);
        offset += bytes.length;
      }
    };
  }
}
