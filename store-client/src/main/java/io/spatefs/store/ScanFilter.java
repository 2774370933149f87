package io.spatefs.store;

import com.google.common.primitives.Bytes;
import io.spatefs.protocol.wire.Read;

/** Applies {@code value_pattern} and {@code max_skipped_count} to the rows of one scan. */
public final class ScanFilter {
  private final byte[] pattern;
  private int remainingSkipCount;

  public ScanFilter(Read read) {
    pattern = read.getValuePattern().toByteArray();
    remainingSkipCount = read.getMaxSkippedCount();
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
