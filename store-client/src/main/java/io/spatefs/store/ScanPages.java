package io.spatefs.store;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadOrBuilder;
import io.spatefs.protocol.wire.ReadResult;

/** Scans whose results are limited in rows and in bytes. */
public final class ScanPages {
  /** As much as a page of a listing, so that one scan fills that. */
  public static final int MAX_BYTES = 4 << 20;

  private static final ByteString ZERO_BYTE = ByteString.fromHex("00");

  private ScanPages() {}

  /** Only {@link #hasMore} then tells whether the result ends the range. */
  public static Read.Builder limitScan(Read.Builder read, int rowLimit) {
    return read.setLimit(rowLimit).setMaxBytes(MAX_BYTES);
  }

  /** Returns whether rows may follow the result of a scan from {@link #limitScan}. */
  public static boolean hasMore(ReadResult rows, int rowLimit) {
    long byteCount = 0;
    for (int index = 0; index < rows.getKeysCount(); index++) {
      byteCount += rows.getKeys(index).size() + rows.getValues(index).size();
    }
    return rows.getKeysCount() >= rowLimit || byteCount >= MAX_BYTES;
  }

  /** Returns the start of the scan that follows {@code rows}, which must not be empty. */
  public static ByteString getNextKey(ReadResult rows) {
    return rows.getKeysList().getLast().concat(ZERO_BYTE);
  }

  /** Returns whether a store ends {@code read} after keys and values of {@code byteCount}. */
  public static boolean isFull(ReadOrBuilder read, int rowCount, long byteCount) {
    return rowCount == read.getLimit()
        || (read.getMaxBytes() > 0 && byteCount >= read.getMaxBytes());
  }
}
