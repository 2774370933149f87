package io.spatefs.client.content;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The layout of a blob of format 2: a Merkle tree of SHA-256 hashes, stored in post-order.
 *
 * <p>A block of level 0 is 16 KiB of ciphertext. A block of a higher level is the hashes of up to
 * 128 blocks of the level below, and directly follows the last of them, so a writer holds only one
 * block per level. The hash of the single block of the top level is kept in the metadata.
 */
final class ChecksumTree {
  static final int CHUNK_BYTES = 16 << 10;
  static final int HASH_BYTES = 32;
  static final int FANOUT = 128;
  static final int HASH_BLOCK_BYTES = FANOUT * HASH_BYTES;

  /** Enough for the largest file. */
  static final int LEVEL_COUNT = 7;

  private ChecksumTree() {}

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the number of data bytes below a full block of {@code level}. */
  static long getSpan(int level) {
    return (long) CHUNK_BYTES << (level * Integer.numberOfTrailingZeros(FANOUT));
  }

  static int getTopLevel(long dataLength) {
    int level = 0;
    while (getSpan(level) < dataLength) {
      level++;
    }
    return level;
  }

  /** Returns the size of a blob with {@code dataLength} data bytes. */
  static long getStoredLength(long dataLength) {
    return getBlockEnd(getTopLevel(dataLength), 0, dataLength);
  }

  static long getBlockEnd(int level, long index, long dataLength) {
    long dataStart = index * getSpan(level);
    long dataEnd = Math.min(dataLength, dataStart + getSpan(level));
    long end = dataEnd;
    for (int other = 1; other < LEVEL_COUNT; other++) {
      end +=
          other <= level
              ? countBlocks(other - 1, dataEnd) * HASH_BYTES
              : dataStart / getSpan(other) * HASH_BLOCK_BYTES;
    }
    return end;
  }

  static int getBlockLength(int level, long index, long dataLength) {
    long dataBytes = Math.min(getSpan(level), dataLength - index * getSpan(level));
    return (int) (level == 0 ? dataBytes : countBlocks(level - 1, dataBytes) * HASH_BYTES);
  }

  private static long countBlocks(int level, long dataBytes) {
    return (dataBytes + getSpan(level) - 1) / getSpan(level);
  }
}
