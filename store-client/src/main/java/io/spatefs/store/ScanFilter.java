package io.spatefs.store;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;

/** Applies the pattern and the limits of one scan to its rows. */
public final class ScanFilter {
  private final byte[] pattern;
  private final int limit;
  private int remainingSkipCount;
  private long remainingByteCount;

  public ScanFilter(Read read) {
    pattern = read.getValuePattern().toByteArray();
    remainingSkipCount = read.getMaxSkippedCount();
    limit = read.getLimit();
    remainingByteCount =
        read.getMaxBytes() == 0 ? Long.MAX_VALUE : Integer.toUnsignedLong(read.getMaxBytes());
  }

  /** Adds a row to {@code result}, and returns whether the scan continues. */
  public boolean addRow(ReadResult.Builder result, ByteString key, ByteString value) {
    remainingByteCount -= key.size() + value.size();
    result.addKeys(key).addValues(value).setTruncated(remainingByteCount <= 0);
    return result.getKeysCount() != limit && !result.getTruncated();
  }

  /** Returns whether the scan omits its next row, which has {@code value}. */
  public boolean skipRow(byte[] value) {
    boolean skipped = remainingSkipCount > 0 && Bytes.indexOf(value, pattern) < 0;
    if (skipped) {
      remainingSkipCount--;
    }
    return skipped;
  }
}
