package io.spatefs.admin.fsck;

import io.spatefs.protocol.Partitioning;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A sparse bitmap of ids that can number its members densely. Thread-safe.
 *
 * <p>It works on positions: an id with its partition rotated into the high bits, which makes the
 * ids of one counter consecutive. Accesses are random, so pages are grouped into chunks, which
 * keeps the hash table small enough for the processor's cache.
 */
public final class IdSet {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int PARTITION_BITS =
      Integer.numberOfTrailingZeros(Partitioning.MAX_PARTITION_COUNT);
  private static final int PAGE_SHIFT = 14;
  private static final int CHUNK_SHIFT = 22;
  private static final int CHUNK_PAGES = 1 << (CHUNK_SHIFT - PAGE_SHIFT);
  private static final int PAGE_WORDS = (1 << PAGE_SHIFT) / Long.SIZE;
  private static final int BLOCK_WORDS = 8;

  /** A page is its bitmap, followed by the rank of the first member of each block. */
  private final Map<Long, AtomicReferenceArray<long[]>> chunks = new ConcurrentHashMap<>();

  public static long toPosition(long id) {
    return Long.rotateRight(id, PARTITION_BITS);
  }

  public static long toId(long position) {
    return Long.rotateLeft(position, PARTITION_BITS);
  }

  /** Adds consecutive positions, and passes those already present to {@code duplicateConsumer}. */
  public void addRun(long start, int length, LongConsumer duplicateConsumer) {
    for (long position = start; position != start + length; ) {
      int bitIndex = Math.floorMod(position, Long.SIZE);
      long bitCount = Math.min(Long.SIZE - bitIndex, start + length - position);
      long mask = (-1L >>> -bitCount) << bitIndex;
      long duplicates =
          mask & (long) WORDS.getAndBitwiseOr(openPage(position), getWordIndex(position), mask);
      for (; duplicates != 0; duplicates &= duplicates - 1) {
        duplicateConsumer.accept(position - bitIndex + Long.numberOfTrailingZeros(duplicates));
      }
      position += bitCount;
    }
  }

  /** Numbers the members from 0, and returns their count. Nothing may be added afterwards. */
  int assignRanks() {
    long rank = 0;
    for (long pageStart : listPageStarts()) {
      long[] page = openPage(pageStart);
      for (int wordIndex = 0; wordIndex < PAGE_WORDS; wordIndex++) {
        if (wordIndex % BLOCK_WORDS == 0) {
          page[PAGE_WORDS + wordIndex / BLOCK_WORDS] = rank;
        }
        rank += Long.bitCount(page[wordIndex]);
      }
    }
    return Math.toIntExact(rank);
  }

  /** Returns the rank of {@code position}, or -1 if it is not a member. */
  int findRank(long position) {
    long[] page = findPage(position);
    int wordIndex = getWordIndex(position);
    if (page == null || (page[wordIndex] & (1L << position)) == 0) {
      return -1;
    }
    int rank = (int) page[PAGE_WORDS + wordIndex / BLOCK_WORDS];
    for (int index = wordIndex - wordIndex % BLOCK_WORDS; index < wordIndex; index++) {
      rank += Long.bitCount(page[index]);
    }
    return rank + Long.bitCount(page[wordIndex] & ((1L << position) - 1));
  }

  /** The inverse of {@link #findRank}. Searches all pages, so it is only for error messages. */
  long findPosition(int rank) {
    long position = 0;
    for (long pageStart : listPageStarts()) {
      if (openPage(pageStart)[PAGE_WORDS] <= rank) {
        position = pageStart;
      }
    }
    while (findRank(position) != rank) {
      position++;
    }
    return position;
  }

  private long[] listPageStarts() {
    return chunks.keySet().stream()
        .sorted()
        .flatMapToLong(
            chunk ->
                LongStream.range(0, CHUNK_PAGES)
                    .map(page -> (chunk << CHUNK_SHIFT) + (page << PAGE_SHIFT)))
        .filter(pageStart -> findPage(pageStart) != null)
        .toArray();
  }

  private long @Nullable [] findPage(long position) {
    AtomicReferenceArray<long[]> chunk = chunks.get(position >>> CHUNK_SHIFT);
    return chunk == null ? null : chunk.get(getPageIndex(position));
  }

  private long[] openPage(long position) {
    long[] page = findPage(position);
    return page != null
        ? page
        : chunks
            .computeIfAbsent(position >>> CHUNK_SHIFT, _ -> new AtomicReferenceArray<>(CHUNK_PAGES))
            .updateAndGet(
                getPageIndex(position),
                existing ->
                    existing != null ? existing : new long[PAGE_WORDS + PAGE_WORDS / BLOCK_WORDS]);
  }

  private static int getPageIndex(long position) {
    return Math.floorMod(position >>> PAGE_SHIFT, CHUNK_PAGES);
  }

  private static int getWordIndex(long position) {
    return Math.floorMod(position, 1 << PAGE_SHIFT) / Long.SIZE;
  }
}
