package io.spatefs.namenode.cache;

import com.google.common.hash.Hashing;

/**
 * A split-block Bloom filter with about 0.1% false positives at its capacity. An operation touches
 * 64 adjacent bytes, where Guava's filter makes eight atomic accesses at random positions.
 */
final class NameFilter {
  static final int BYTES_PER_NAME = 2;

  private static final int WORDS_PER_BLOCK = 8;
  private static final int BIT_INDEX_WIDTH = 6;
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] words;

  NameFilter(int capacity) {
    int blockCount = Math.ceilDiv(capacity * BYTES_PER_NAME, WORDS_PER_BLOCK * Long.BYTES);
    words = new long[blockCount * WORDS_PER_BLOCK];
  }

  static long hashName(Name name) {
    return Hashing.farmHashFingerprint64().hashBytes(name.bytes()).asLong();
  }

  void add(long hash) {
    int blockStart = findBlockStart(hash);
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      words[blockStart + index] |= selectBit(hash, index);
    }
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
