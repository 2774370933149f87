package io.spatefs.protocol;

import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PartitionHeaderOrBuilder;
import io.spatefs.protocol.wire.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The timestamps of the request ids that callers chose, as a few ranges in a partition's header.
 * Such an id has no time epoch, so after a time repair only its timestamp shows that it may have
 * run.
 */
public final class CallerIdTimes {
  private static final int MAX_RANGE_COUNT = 4;

  private CallerIdTimes() {}

  public static void recordTime(PartitionHeader.Builder header, long micros) {
    List<TimeRange> ranges = addRange(header.getCallerIdTimesList(), micros, micros);
    header.clearCallerIdTimes().addAllCallerIdTimes(ranges);
  }

  public static boolean isExpired(PartitionHeaderOrBuilder header, long micros) {
    return header.getExpiredCallerIdTimesList().stream()
        .anyMatch(range -> range.getStartMicros() <= micros && micros <= range.getEndMicros());
  }

  /**
   * Returns {@code header} with the expired times that recur if time goes back to {@code
   * nowMicros}.
   */
  public static PartitionHeader.Builder retainExpiredTimes(PartitionHeader header, long nowMicros) {
    List<TimeRange> expired = header.getExpiredCallerIdTimesList();
    for (TimeRange used : header.getCallerIdTimesList()) {
      long startMicros = Math.max(used.getStartMicros(), nowMicros);
      long endMicros = Math.min(used.getEndMicros(), header.getOutcomeHorizonMicros() - 1);
      if (startMicros <= endMicros) {
        expired = addRange(expired, startMicros, endMicros);
      }
    }
    return header.toBuilder().clearExpiredCallerIdTimes().addAllExpiredCallerIdTimes(expired);
  }

  /** Joins the closest ranges if there are too many, which keeps the gap of a step of the clock. */
  private static List<TimeRange> addRange(
      List<TimeRange> ranges, long startMicros, long endMicros) {
    List<TimeRange> sorted = new ArrayList<>(ranges);
    sorted.add(TimeRange.newBuilder().setStartMicros(startMicros).setEndMicros(endMicros).build());
    sorted.sort(Comparator.comparingLong(TimeRange::getStartMicros));
    if (sorted.size() > MAX_RANGE_COUNT) {
      int closestIndex =
          IntStream.range(0, sorted.size() - 1)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      index ->
                          sorted.get(index + 1).getStartMicros()
                              - sorted.get(index).getEndMicros()))
              .orElseThrow();
      TimeRange first = sorted.get(closestIndex);
      long joinedEndMicros =
          Math.max(first.getEndMicros(), sorted.remove(closestIndex + 1).getEndMicros());
      sorted.set(closestIndex, first.toBuilder().setEndMicros(joinedEndMicros).build());
    }
    return sorted;
  }
}
