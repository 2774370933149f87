package io.spatefs.namenode.cache;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * A split-block Bloom filter with about 0.1% false positives at its capacity. An operation touches
 * 64 adjacent bytes, where Guava's filter makes eight atomic accesses at random positions.
 */
final class NameFilter {
  private static final int BYTES_PER_NAME = 2;
  private static final int WORDS_PER_BLOCK = 8;
  private static final int BIT_INDEX_WIDTH = 6;
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] words;

  NameFilter(int capacity) {
    int blockCount = Math.ceilDiv(capacity * BYTES_PER_NAME, WORDS_PER_BLOCK * Long.BYTES);
    words = new long[blockCount * WORDS_PER_BLOCK];
  }

  static NameFilter decode(ByteString encoded) {
    NameFilter filter = new NameFilter(encoded.size() / BYTES_PER_NAME);
    encoded.asReadOnlyByteBuffer().asLongBuffer().get(filter.words);
    return filter;
  }

  ByteString encode() {
    ByteBuffer encoded = ByteBuffer.allocate(getByteCount());
    encoded.asLongBuffer().put(words);
    return UnsafeByteOperations.unsafeWrap(encoded.array());
  }

  int getByteCount() {
    return words.length * Long.BYTES;
  }

  int getCapacity() {
    return getByteCount() / BYTES_PER_NAME;
  }

  /** Handoffs carry filters, so this function and the bit layout are part of the wire protocol. */
  static long hashName(Name name) {
    return Hashing.farmHashFingerprint64().hashBytes(name.bytes()).asLong();
  }

  /** Returns whether the filter changed. */
  boolean add(long hash) {
    int blockStart = findBlockStart(hash);
    long newBits = 0;
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      long bit = selectBit(hash, index);
      newBits |= bit & ~words[blockStart + index];
      words[blockStart + index] |= bit;
    }
    return newBits != 0;
  }

  boolean mightContain(long hash) {
    int blockStart = findBlockStart(hash);
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      if ((words[blockStart + index] & selectBit(hash, index)) == 0) {
        return false;
      }
    }
    return true;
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
