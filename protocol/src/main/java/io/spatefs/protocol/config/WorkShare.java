package io.spatefs.protocol.config;

import io.spatefs.protocol.Partitioning;
import java.util.Arrays;

/** One of {@code count} processes that divide the partitions into contiguous ranges. */
public record WorkShare(int index, int count) {
  public static final WorkShare WHOLE = new WorkShare(0, 1);

  /** Parses {@code I/N}. Share N is share 0, so that numbering from 0 and from 1 both work. */
  public static WorkShare parse(String text) {
    if (text.matches("\\d{1,6}/[1-9]\\d{0,5}")) {
      int[] numbers = Arrays.stream(text.split("/", 2)).mapToInt(Integer::parseInt).toArray();
      if (numbers[0] <= numbers[1]) {
        return new WorkShare(numbers[0] % numbers[1], numbers[1]);
      }
    }
    throw new IllegalArgumentException(
        "--shard is '" + text + "'; expected I/N with 0 <= I <= N and N >= 1");
  }

  public int getFirstPartition(int partitionCount) {
    return Partitioning.getRangeStart(index, partitionCount, count);
  }

  public int getEndPartition(int partitionCount) {
    return Partitioning.getRangeStart(index + 1, partitionCount, count);
  }
}
