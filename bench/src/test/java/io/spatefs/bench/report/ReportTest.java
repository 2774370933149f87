package io.spatefs.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;

  @TempDir Path directory;

  private static Report createReport(LatencyRecorder recorder) {
    return Report.create(recorder.getTimeline(), 300, ServerUsage.UNKNOWN, Map.of());
  }

  private Report writeAndRead(Report report) throws IOException {
    Path file = directory.resolve("report.json");
    ReportFiles.write(file, report);
    return ReportFiles.read(file);
  }

  @Test
  void worstWindowFindsStallThatSpansTwoAlignedWindows() {
    LatencyRecorder recorder = new LatencyRecorder(0);
    for (long start = 0; start < 300 * SECOND; start += MILLISECOND) {
      boolean stalled = Math.abs(start - 20 * SECOND) < 70 * MILLISECOND;
      recorder.recordCompletion(
          OperationKind.CREATE, start, start + (stalled ? 500 : 2) * MILLISECOND);
      recorder.recordCompletion(OperationKind.STAT, start, start + MILLISECOND);
    }
    Report report = createReport(recorder);
    assertThat(report.writes().p99Ms()).isCloseTo(2, withinPercentage(1));
    assertThat(report.worstWindowWriteP99Ms()).isCloseTo(500, withinPercentage(1));
    assertThat(report.worstWindowReadP99Ms()).isCloseTo(1, withinPercentage(1));
    assertThat(report.operationsPerSecond()).isEqualTo(2000);
  }

  @Test
  void unfinishedOperationIsInfiniteInValidJson() throws IOException {
    LatencyRecorder recorder = new LatencyRecorder(0);
    recorder.recordCompletion(OperationKind.CREATE, 0, MILLISECOND);
    recorder.recordUnfinished(OperationKind.CREATE, 0);
    Report report = writeAndRead(createReport(recorder));
    assertThat(report.unfinishedCount()).isEqualTo(1);
    assertThat(report.worstWindowWriteP99Ms()).isInfinite();
    assertThat(report.hasPassed()).isFalse();
    assertThat(directory.resolve("report.json"))
        .content()
        .contains(
            "\"max_write_latency_ms\" : 1E+999",
            "\"worst_window_read_p99_ms\"",
            "\"server_cpu_us_per_operation\"");
  }

  @Test
  void mergedShardsEqualOneRecorder() throws IOException {
    LatencyRecorder whole = new LatencyRecorder(0);
    List<LatencyRecorder> shards = List.of(new LatencyRecorder(0), new LatencyRecorder(0));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 20_000; index++) {
      OperationKind kind = OperationKind.values()[random.nextInt(OperationKind.values().length)];
      long start = random.nextLong(150 * SECOND);
      long end = start + (long) (random.nextExponential() * (1 + 20 * (index % 2)) * MILLISECOND);
      long sent = random.nextLong(start, end + 1);
      whole.recordCompletion(kind, start, sent, end);
      shards.get(index % 2).recordCompletion(kind, start, sent, end);
    }
    Report merged =
        ReportMerger.merge(
            List.of(
                writeAndRead(createReport(shards.get(0))),
                writeAndRead(createReport(shards.get(1)))));
    assertThat(merged)
        .usingRecursiveComparison()
        .ignoringFields("conditions")
        .isEqualTo(createReport(whole));
  }

  @Test
  void latencyFromTheActualStartOmitsTheWaitForTheWorker() {
    LatencyRecorder recorder = new LatencyRecorder(0);
    recorder.recordCompletion(OperationKind.STAT, 0, 498 * MILLISECOND, 500 * MILLISECOND);
    Report report = createReport(recorder);
    assertThat(report.worstWindowReadP99Ms()).isCloseTo(500, withinPercentage(1));
    assertThat(report.fromActualStart().worstWindowReadP99Ms()).isCloseTo(2, withinPercentage(1));
    assertThat(report.formatSummary()).contains("reads from their actual start:  p50 2.0");
  }

  @Test
  void reportOfTheFirstVersionCanBeMerged() throws IOException {
    LatencyRecorder recorder = new LatencyRecorder(0);
    recorder.recordCompletion(OperationKind.STAT, 0, MILLISECOND);
    Path file = directory.resolve("report.json");
    ReportFiles.write(file, createReport(recorder));
    ObjectNode root = new ObjectMapper().readValue(file.toFile(), ObjectNode.class);
    root.remove(List.of("inconclusive_count", "from_actual_start"));
    root.withObject("/series/0")
        .remove(List.of("actual_start_read_histogram", "actual_start_write_histogram"));
    Files.writeString(file, root.toString());

    Report merged = ReportMerger.merge(List.of(ReportFiles.read(file)));

    assertThat(merged.reads().count()).isEqualTo(1);
    assertThat(merged.fromActualStart().reads().count()).isZero();
  }

  @Test
  void fleetCostCountsLateScaleIn() {
    LatencyRecorder recorder = new LatencyRecorder(0);
    int[] loads = {10, 1000, 1000, 10};
    for (int second = 0; second < loads.length; second++) {
      for (int index = 0; index < loads[second]; index++) {
        recorder.recordCompletion(OperationKind.STAT, second * SECOND, second * SECOND + 1);
      }
    }
    ServerUsage usage =
        new ServerUsage(Map.of("store", 0.0202), List.of(2, 10, 10, 8), List.of(), List.of(), 1);
    Report report = Report.create(recorder.getTimeline(), 4, usage, Map.of());
    assertThat(report.fleet()).isEqualTo(new FleetCost(2, 10, 30, 24, 40, 1.25, 100));
    assertThat(report.serverCpuUsPerOperation()).isCloseTo(10, withinPercentage(0.01));
  }
}
