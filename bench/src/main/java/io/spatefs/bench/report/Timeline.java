package io.spatefs.bench.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The latencies of one run by second of scheduled start and by operation. Not thread-safe. */
public final class Timeline {
  private static final int WINDOW_SECONDS = 10;
  private static final int UNCOMPACTED_SECONDS = 120;
  private static final int MAX_WRONG_ANSWER_EXAMPLES = 20;

  /** The operations scheduled in one second, and the number that completed in it. */
  static final class Interval {
    final Latencies reads = new Latencies();
    final Latencies writes = new Latencies();
    long completedCount;

    Latencies getLatencies(boolean write) {
      return write ? writes : reads;
    }
  }

  final List<Interval> intervals = new ArrayList<>();
  final Map<OperationKind, Latencies> latenciesByKind = new EnumMap<>(OperationKind.class);
  final List<String> wrongAnswerExamples = new ArrayList<>();
  long wrongAnswerCount;

  Interval getInterval(int second) {
    while (intervals.size() <= second) {
      intervals.add(new Interval());
      if (intervals.size() > UNCOMPACTED_SECONDS) {
        Interval old = intervals.get(intervals.size() - UNCOMPACTED_SECONDS - 1);
        old.reads.compact();
        old.writes.compact();
      }
    }
    return intervals.get(second);
  }

  Latencies getLatencies(OperationKind kind) {
    return latenciesByKind.computeIfAbsent(kind, _ -> new Latencies());
  }

  void addWrongAnswers(long count, List<String> examples) {
    wrongAnswerCount += count;
    examples.stream()
        .limit(MAX_WRONG_ANSWER_EXAMPLES - wrongAnswerExamples.size())
        .forEach(wrongAnswerExamples::add);
  }

  /** Returns the writes, or the reads, scheduled in the seconds [startSecond, endSecond). */
  public Latencies sumRange(boolean write, int startSecond, int endSecond) {
    Latencies sum = new Latencies();
    for (int second = startSecond; second < Math.min(endSecond, intervals.size()); second++) {
      sum.add(intervals.get(second).getLatencies(write));
    }
    return sum;
  }

  /** Returns the highest p99 of any 10 consecutive seconds, or the p99 of a shorter run. */
  double findWorstWindowP99Millis(boolean write) {
    // Trailing seconds have only completions; a window that reached into them would be short.
    int endSecond = intervals.size();
    while (endSecond > 0 && getScheduledCount(endSecond - 1) == 0) {
      endSecond--;
    }
    return IntStream.rangeClosed(0, Math.max(0, endSecond - WINDOW_SECONDS))
        .mapToDouble(
            start -> sumRange(write, start, start + WINDOW_SECONDS).getPercentileMillis(99))
        .max()
        .orElseThrow();
  }

  long getScheduledCount(int second) {
    Interval interval = intervals.get(second);
    return interval.reads.getCount() + interval.writes.getCount();
  }
}
