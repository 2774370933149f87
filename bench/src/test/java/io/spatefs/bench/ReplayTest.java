package io.spatefs.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.replay.Replay;
import io.spatefs.bench.replay.ReplayPlan;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.ReportMerger;
import io.spatefs.bench.target.ClientKind;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.target.Target;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayTest {
  @TempDir Path directory;

  /** Writes a trace whose lines use single quotes. */
  private Path writeTrace(List<String> lines) throws IOException {
    return Files.writeString(
        directory.resolve("trace.jsonl"), String.join("\n", lines).replace('\'', '"'));
  }

  /** Each worker's lines succeed only in order, and the setup succeeds only once. */
  private Path writeDependentTrace() throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("{'phase':'setup','worker':0,'op':'mkdir','path':'/t','expect':'OK'}");
    lines.add(
        "{'phase':'setup','worker':1,'op':'rename','path':'/t','destination':'/r','expect':'OK'}");
    lines.add("{'time_us':0,'worker':0,'op':'list','path':'/','expect_count':1}");
    for (int index = 0; index < 1000; index++) {
      lines.add(
          "{'time_us':%d,'worker':%d,'op':'%s','path':'/r/%d','expect':'OK'}"
              .formatted(
                  index / 500 * 200_000,
                  index % 10,
                  index / 10 % 2 == 0 ? "create" : "delete",
                  index % 10));
    }
    return writeTrace(lines);
  }

  private static Report replayTrace(Target target, ReplayPlan plan, Shard shard)
      throws IOException {
    return replayTrace(target, plan, shard, new CompletableFuture<>());
  }

  private static Report replayTrace(
      Target target, ReplayPlan plan, Shard shard, CompletableFuture<?> interruption)
      throws IOException {
    return new Replay(
            plan, new ClientPlan(2, ClientKind.SHARED, shard, null, Duration.ofMinutes(1)))
        .run(target, _ -> {}, interruption);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersRunInOrderAndHistoryHasEveryResult(boolean closedLoop) throws IOException {
    Path historyFile = directory.resolve("history.jsonl");
    try (FakeTarget target = new FakeTarget()) {
      Report report =
          replayTrace(
              target, new ReplayPlan(writeDependentTrace(), closedLoop, historyFile), Shard.WHOLE);
      assertThat(report.operationCount()).isEqualTo(1001);
      assertThat(report.hasPassed()).isTrue();
      assertThat(report.durationSeconds()).isGreaterThan(closedLoop ? 0 : 0.2);
    }
    List<JsonNode> history =
        new ObjectMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(historyFile.toFile())
            .readAll();
    assertThat(history)
        .hasSize(1003)
        .allMatch(line -> line.get("start_us").asLong() < line.get("end_us").asLong());
    assertThat(history)
        .filteredOn(line -> line.has("entries"))
        .extracting(line -> line.at("/entries/0/name").asText())
        .containsExactly("r");
  }

  @Test
  void shardsRunTheSetupOnceAndEachLineOnce() throws Exception {
    ReplayPlan plan = new ReplayPlan(writeDependentTrace(), false, null);
    try (FakeTarget target = new FakeTarget();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      var shards =
          Stream.of("1/3", "2/3", "3/3")
              .map(shard -> executor.submit(() -> replayTrace(target, plan, Shard.parse(shard))))
              .toList();
      Report report =
          ReportMerger.merge(
              List.of(shards.get(0).get(), shards.get(1).get(), shards.get(2).get()));
      assertThat(report.wrongAnswerExamples()).isEmpty();
      assertThat(report.operationCount()).isEqualTo(1001);
      assertThat(target.getNamespace().listPaths()).containsOnly("/", "/r");
      for (var shard : shards) {
        Report own = shard.get();
        double cpuMicros = 1e6 * own.serverCpuSecondsByRole().getOrDefault("namenode", 0.0);
        assertThat(own.serverCpuUsPerOperation()).isCloseTo(cpuMicros / 1001, withinPercentage(1));
      }
    }
  }

  @Test
  void wrongAnswersNameTheirLines() throws IOException {
    Path trace =
        writeTrace(
            List.of(
                "{'phase':'setup','op':'create','path':'/a/b','expect':'OK'}",
                "",
                "{'time_us':0,'worker':0,'op':'list','path':'/','expect_count':2}",
                "{'time_us':0,'worker':0,'op':'stat','path':'/unchecked'}"));
    try (FakeTarget target = new FakeTarget()) {
      assertThat(
              replayTrace(target, new ReplayPlan(trace, false, null), Shard.WHOLE)
                  .wrongAnswerExamples())
          .containsExactly(
              "line 1: create \"/a/b\": expected OK, got NOT_FOUND",
              "line 3: list \"/\": expected 2 entries, got 0");
    }
  }

  @Test
  void invalidLastLineChangesNothing() throws IOException {
    Path trace = writeTrace(List.of("{'phase':'setup','op':'mkdir','path':'/a'}", "{'op':'link'}"));
    try (FakeTarget target = new FakeTarget()) {
      assertThatThrownBy(() -> replayTrace(target, new ReplayPlan(trace, false, null), Shard.WHOLE))
          .hasMessageContaining("line 2");
      assertThat(target.getNamespace().listPaths()).containsOnly("/");
    }
  }

  @Test
  void operationsThatTheClientAbandonsAreUnfinished() throws IOException {
    Path trace =
        writeTrace(
            Collections.nCopies(
                5, "{'time_us':0,'worker':0,'op':'stat','path':'/','expect':'OK'}"));
    try (FakeTarget target = new FakeTarget((_, _) -> Result.of(Status.UNAVAILABLE))) {
      Report report = replayTrace(target, new ReplayPlan(trace, false, null), Shard.WHOLE);
      assertThat(report.unfinishedCount()).isEqualTo(5);
      assertThat(report.wrongAnswerCount()).isZero();
    }
  }

  @Test
  void onlyMismatchesThatAnUnfinishedOperationCanExplainAreInconclusive() throws IOException {
    Path trace =
        writeTrace(
            List.of(
                "{'phase':'setup','op':'mkdir','path':'/d'}",
                "{'time_us':0,'worker':1,'op':'stat','path':'/d/lost','expect':'OK'}",
                "{'time_us':0,'worker':0,'op':'mkdir','path':'/d/lost','expect':'OK'}",
                "{'time_us':0,'worker':0,'op':'rename','path':'/d/lost','destination':'/moved','expect':'OK'}",
                "{'time_us':0,'worker':0,'op':'stat','path':'/sameWorker','expect':'OK'}",
                "{'time_us':0,'worker':2,'op':'stat','path':'/moved/below','expect':'OK'}",
                "{'time_us':0,'worker':3,'op':'list','path':'/d','expect_count':1}",
                "{'time_us':0,'worker':4,'op':'stat','path':'/d/unrelated','expect':'OK'}"));
    try (FakeTarget target =
        new FakeTarget(
            (namespace, operation) ->
                operation.toString().equals("mkdir \"/d/lost\"")
                    ? Result.of(Status.UNAVAILABLE)
                    : namespace.applyOperation(operation))) {
      Report report = replayTrace(target, new ReplayPlan(trace, false, null), Shard.WHOLE);
      assertThat(report.wrongAnswerExamples())
          .extracting(example -> example.substring(0, example.indexOf(':')))
          .containsExactlyInAnyOrder("line 2", "line 8");
      assertThat(report.inconclusiveCount()).isEqualTo(4);
      assertThat(report.hasPassed()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedReplayReportsTheLinesThatWereDue(boolean inSetup) throws IOException {
    Path trace =
        writeTrace(
            List.of(
                "{'phase':'setup','op':'mkdir','path':'/setup'}",
                "{'time_us':0,'worker':0,'op':'stat','path':'/'}",
                "{'time_us':0,'worker':0,'op':'create','path':'/timed'}",
                "{'time_us':3600000000,'worker':1,'op':'stat','path':'/'}"));
    Path historyFile = directory.resolve("history.jsonl");
    CompletableFuture<Void> interruption = new CompletableFuture<>();
    try (FakeTarget target =
        new FakeTarget(
            (namespace, operation) ->
                operation.path().toString().equals(inSetup ? "/setup" : "/timed")
                        && interruption.complete(null)
                    ? null
                    : namespace.applyOperation(operation))) {
      Report report =
          replayTrace(target, new ReplayPlan(trace, false, historyFile), Shard.WHOLE, interruption);
      assertThat(report.operationCount()).isEqualTo(inSetup ? 0 : 2);
      assertThat(report.unfinishedCount()).isEqualTo(inSetup ? 0 : 1);
    }
    assertThat(Files.readAllLines(historyFile))
        .filteredOn(line -> line.contains("OUTCOME_UNKNOWN"))
        .hasSize(inSetup ? 0 : 1);
  }
}
