package io.spatefs.admin.fsck;

import io.spatefs.protocol.Partitioning;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A sparse bitmap of ids that can number its members densely.
 *
 * <p>It works on positions: an id with its partition rotated into the high bits, which makes the
 * ids of one counter consecutive.
 */
final class IdSet {
  private static final int PARTITION_BITS =
      Integer.numberOfTrailingZeros(Partitioning.MAX_PARTITION_COUNT);
  private static final int PAGE_SHIFT = 10;
  private static final int PAGE_WORDS = (1 << PAGE_SHIFT) / Long.SIZE;

  /** A page is its bitmap followed by the rank of its first member. */
  private final Long2ObjectOpenHashMap<long[]> pages = new Long2ObjectOpenHashMap<>();

  static long toPosition(long id) {
    return Long.rotateRight(id, PARTITION_BITS);
  }

  static long toId(long position) {
    return Long.rotateLeft(position, PARTITION_BITS);
  }

  /** Adds consecutive positions, and passes those already present to {@code duplicateConsumer}. */
  void addRun(long start, int length, LongConsumer duplicateConsumer) {
    long[] page = openPage(start);
    for (long position = start; position != start + length; position++) {
      if (position % (1 << PAGE_SHIFT) == 0) {
        page = openPage(position);
      }
      if (contains(page, position)) {
        duplicateConsumer.accept(position);
      }
      page[getWordIndex(position)] |= 1L << position;
    }
  }

  /** Numbers the members from 0, and returns their count. Nothing may be added afterwards. */
  int assignRanks() {
    long[] pageKeys = pages.keySet().toLongArray();
    Arrays.sort(pageKeys);
    long rank = 0;
    for (long pageKey : pageKeys) {
      long[] page = pages.get(pageKey);
      page[PAGE_WORDS] = rank;
      rank += countMembers(page, PAGE_WORDS);
    }
    return Math.toIntExact(rank);
  }

  /** Returns the rank of {@code position}, or -1 if it is not a member. Thread-safe. */
  int findRank(long position) {
    long[] page = pages.get(position >>> PAGE_SHIFT);
    if (page == null || !contains(page, position)) {
      return -1;
    }
    int wordIndex = getWordIndex(position);
    return (int) page[PAGE_WORDS]
        + countMembers(page, wordIndex)
        + Long.bitCount(page[wordIndex] & ((1L << position) - 1));
  }

  /** The inverse of {@link #findRank}. Searches all pages, so it is only for error messages. */
  long findPosition(int rank) {
    for (var entry : pages.long2ObjectEntrySet()) {
      long offset = rank - entry.getValue()[PAGE_WORDS];
      if (offset >= 0 && offset < countMembers(entry.getValue(), PAGE_WORDS)) {
        long position = entry.getLongKey() << PAGE_SHIFT;
        while (findRank(position) != rank) {
          position++;
        }
        return position;
      }
    }
    throw new IllegalArgumentException("no member has rank " + rank);
  }

  private long[] openPage(long position) {
    return pages.computeIfAbsent(position >>> PAGE_SHIFT, _ -> new long[PAGE_WORDS + 1]);
  }

  private static boolean contains(long[] page, long position) {
    return (page[getWordIndex(position)] & (1L << position)) != 0;
  }

  private static int getWordIndex(long position) {
    return ((int) position & ((1 << PAGE_SHIFT) - 1)) / Long.SIZE;
  }

  private static int countMembers(long[] page, int wordCount) {
    int count = 0;
    for (int index = 0; index < wordCount; index++) {
      count += Long.bitCount(page[index]);
    }
    return count;
  }
}
