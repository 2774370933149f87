package io.spatefs.client.content;

import static io.spatefs.client.content.DataRuns.BLOCK_BYTES;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Hashes the offset and bytes of each block that is not all zeros, so that holes cost nothing and
 * equal written zeros.
 */
final class SourceChecksum implements DataRuns.Visitor {
  private final MessageDigest digest = ChecksumTree.createDigest();

  @Override
  public void visitRun(long offset, ByteBuffer bytes) {
    for (int start = 0; start < bytes.limit(); start += BLOCK_BYTES) {
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, offset + start));
      digest.update(bytes.slice(start, Math.min(BLOCK_BYTES, bytes.limit() - start)));
    }
  }

  ByteString computeValue() {
    return ByteString.copyFrom(digest.digest());
  }
}
