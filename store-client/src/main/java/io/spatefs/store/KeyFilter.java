package io.spatefs.store;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import java.nio.ByteBuffer;

/**
 * A split-block Bloom filter with about 0.1% false positives at its capacity. An operation touches
 * 64 adjacent bytes, where Guava's filter makes eight atomic accesses at random positions. Store
 * nodes and handoffs send these filters, so the hash and the layout are part of the protocol.
 */
public final class KeyFilter {
  private static final int BYTES_PER_KEY = 2;
  private static final int WORDS_PER_BLOCK = 8;
  private static final int BIT_INDEX_WIDTH = 6;
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Room for later keys in the filter of a scan that found few. */
  private static final int MIN_SCAN_CAPACITY = 2048;

  private final long[] words;

  KeyFilter(int capacity) {
    int blockCount = Math.ceilDiv(capacity * BYTES_PER_KEY, WORDS_PER_BLOCK * Long.BYTES);
    words = new long[blockCount * WORDS_PER_BLOCK];
  }

  /** Returns the result of {@code read}: {@code rows}, or their filter if it asks for that. */
  public static ReadResult summarizeIfRequested(Read read, ReadResult rows) {
    if (!read.hasFilterKeyOffset()) {
      return rows;
    }
    int minCapacity = Math.clamp(read.getLimit() / 4, 1, MIN_SCAN_CAPACITY);
    KeyFilter filter = new KeyFilter(Math.max(rows.getKeysCount(), minCapacity));
    for (ByteString key : rows.getKeysList()) {
      filter.add(key.substring(Math.clamp(read.getFilterKeyOffset(), 0, key.size())).toByteArray());
    }
    return ReadResult.newBuilder()
        .setKeyFilter(filter.encode())
        .setKeyCount(rows.getKeysCount())
        .setLastKey(rows.getKeysCount() == 0 ? ByteString.EMPTY : rows.getKeysList().getLast())
        .build();
  }

  public static KeyFilter decode(ByteString encoded) {
    KeyFilter filter = new KeyFilter(encoded.size() / BYTES_PER_KEY);
    encoded.asReadOnlyByteBuffer().asLongBuffer().get(filter.words);
    return filter;
  }

  public ByteString encode() {
    ByteBuffer encoded = ByteBuffer.allocate(getByteCount());
    encoded.asLongBuffer().put(words);
    return UnsafeByteOperations.unsafeWrap(encoded.array());
  }

  public int getByteCount() {
    return words.length * Long.BYTES;
  }

  public int getCapacity() {
    return getByteCount() / BYTES_PER_KEY;
  }

  /** Returns whether the filter changed. */
  public boolean add(byte[] key) {
    long hash = hashKey(key);
    int blockStart = findBlockStart(hash);
    long newBits = 0;
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      long bit = selectBit(hash, index);
      newBits |= bit & ~words[blockStart + index];
      words[blockStart + index] |= bit;
    }
    return newBits != 0;
  }

  public boolean mightContain(byte[] key) {
    long hash = hashKey(key);
    int blockStart = findBlockStart(hash);
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      if ((words[blockStart + index] & selectBit(hash, index)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static long hashKey(byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }

  private int findBlockStart(long hash) {
    int blockCount = words.length / WORDS_PER_BLOCK;
    return (int) Math.unsignedMultiplyHigh(hash * GOLDEN_RATIO_MULTIPLIER, blockCount)
        * WORDS_PER_BLOCK;
  }

  /** A shift uses only the low six bits of its distance. */
  private static long selectBit(long hash, int wordIndex) {
    return 1L << (hash >>> (wordIndex * BIT_INDEX_WIDTH));
  }
}
