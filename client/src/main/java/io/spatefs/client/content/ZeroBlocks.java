package io.spatefs.client.content;

import static io.spatefs.client.content.DataRuns.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Finds the blocks of a buffer that need no storage. */
final class ZeroBlocks {
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(BLOCK_BYTES);

  private ZeroBlocks() {}

  /**
   * Visits the runs between the zero blocks of {@code bytes}, whose index 0 is at {@code offset}.
   */
  static void visitData(long offset, ByteBuffer bytes, DataRuns.Visitor visitor)
      throws IOException {
    for (int start = 0; start < bytes.limit(); ) {
      int end = start;
      while (end < bytes.limit() && !isZeroBlock(bytes, end)) {
        end = Math.min(end + BLOCK_BYTES, bytes.limit());
      }
      if (end > start) {
        visitor.visitRun(offset + start, bytes.slice(start, end - start));
      }
      start = end + BLOCK_BYTES;
    }
  }

  private static boolean isZeroBlock(ByteBuffer bytes, int start) {
    int length = Math.min(BLOCK_BYTES, bytes.limit() - start);
    return bytes.slice(start, length).equals(ZEROS.slice(0, length));
  }
}
