package io.spatefs.chaos.scenario;

import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.Timeline;
import io.spatefs.chaos.load.Results;
import io.spatefs.chaos.load.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Divides a run into named ranges of seconds, whose latency and store reads can be compared. */
public final class Phases {
  private final Results results;
  private final NavigableMap<Integer, String> namesByStartSecond = new TreeMap<>();

  /** The operations that were scheduled in one phase. */
  public record Summary(
      String name,
      int startSecond,
      int durationSeconds,
      long operationsPerSecond,
      double readP99Ms,
      double writeP99Ms,
      long storeReadsPerSecond,
      long peakStoreReadsPerSecond,
      int maxInstanceCount) {}

  public Phases(Results results) {
    this.results = results;
  }

  /** Waits for the next whole second of the run, at which the phase starts. */
  void beginPhase(String name) {
    int startSecond = (int) results.getElapsedSeconds() + 1;
    Tasks.sleepUntil(results.getRecorder().getStartNanos() + TimeUnit.SECONDS.toNanos(startSecond));
    addPhase(name, startSecond);
  }

  void addPhase(String name, int startSecond) {
    namesByStartSecond.put(startSecond, name);
    results.logEvent("phase " + name);
  }

  public List<Summary> summarize(Report report) {
    Timeline timeline = results.getRecorder().getTimeline();
    List<Summary> summaries = new ArrayList<>();
    int secondCount = report.series().size();
    namesByStartSecond
        .headMap(secondCount)
        .forEach(
            (start, name) -> {
              int end =
                  Math.min(
                      secondCount,
                      Objects.requireNonNullElse(namesByStartSecond.higherKey(start), secondCount));
              List<Report.Second> seconds = report.series().subList(start, end);
              var storeReads =
                  seconds.stream().mapToLong(Report.Second::storeReadCount).summaryStatistics();
              summaries.add(
                  new Summary(
                      name,
                      start,
                      end - start,
                      seconds.stream().mapToLong(Report.Second::completedCount).sum()
                          / seconds.size(),
                      timeline.sumRange(false, start, end).getPercentileMillis(99),
                      timeline.sumRange(true, start, end).getPercentileMillis(99),
                      Math.round(storeReads.getAverage()),
                      storeReads.getMax(),
                      seconds.stream().mapToInt(Report.Second::instanceCount).max().orElseThrow()));
            });
    return summaries;
  }
}
