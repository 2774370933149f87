package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link SourceChecksum} from the reads of a caller who reads a source from its start.
 */
final class SequentialChecksum {
  private final long size;
  private final SourceChecksum checksum = new SourceChecksum();
  private final ByteBuffer block = ByteBuffer.allocate(DataRuns.BLOCK_BYTES);
  private long nextOffset;
  private @Nullable ByteString value;

  SequentialChecksum(long size) {
    this.size = size;
  }

  /**
   * Returns the checksum once all bytes were added. Index 0 of {@code bytes} is at {@code offset}.
   */
  @Nullable ByteString addRead(long offset, ByteBuffer bytes) throws IOException {
    long end = offset + bytes.limit();
    while (offset <= nextOffset && nextOffset < end) {
      int length = (int) Math.min(block.remaining(), end - nextOffset);
      block.put(bytes.slice((int) (nextOffset - offset), length));
      nextOffset += length;
      if (!block.hasRemaining() || nextOffset == size) {
        ZeroBlocks.visitData(nextOffset - block.position(), block.flip(), checksum);
        block.clear();
      }
      if (nextOffset == size) {
        value = checksum.computeValue();
      }
    }
    return value;
  }
}
