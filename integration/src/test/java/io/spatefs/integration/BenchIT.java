package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.ReportFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  @TempDir Path directory;

  @Test
  void pipelineRunsAsOrdinaryUserAndIsPlotted() throws Exception {
    Path reportFile = directory.resolve("report.json");
    Cli.run(
            SharedCluster.get(),
            "bench",
            "run",
            "pipeline",
            "--rate=1000",
            "--duration=3s",
            "--warmup=0s",
            "--workers=30",
            "--directories=10",
            "--root=" + SharedCluster.createDirectory(),
            "--report=" + reportFile)
        .requireOutput();
    Report report = ReportFiles.read(reportFile);
    assertThat(report.hasPassed()).isTrue();
    assertThat(report.operationCount()).isBetween(2700L, 3300L);
    assertThat(report.operations()).hasSize(OperationKind.TRACE_KINDS.size());
    assertThat(report.conditions()).containsEntry("superuser", false);
    assertThat(report.serverCpuSecondsByRole())
        .containsOnlyKeys("namenode", "store", "coordinator");

    Path plotFile = directory.resolve("plot.svg");
    Cli.run(SharedCluster.get(), "bench", "plot", reportFile.toString(), "--output=" + plotFile)
        .requireOutput();
    var plot =
        DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder().parse(plotFile.toFile());
    assertThat(plot.getElementsByTagName("polyline").getLength()).isEqualTo(5);
  }

  @Test
  void replayListsEveryPageAndFailsOnWrongExpectation() throws IOException {
    String root = SharedCluster.createDirectory();
    String setup =
        IntStream.range(0, 2500)
            .mapToObj(
                "{\"phase\":\"setup\",\"op\":\"create\",\"path\":\"ROOT/%d\",\"expect\":\"OK\"}\n"
                    ::formatted)
            .collect(Collectors.joining());
    String timed =
        """
        {"time_us":0,"worker":1,"op":"list","path":"ROOT","expect_count":2500}
        {"time_us":1,"worker":1,"op":"mkdirs","path":"ROOT/a/b","expect":"OK"}
        {"time_us":2,"worker":1,"op":"mkdir","path":"ROOT/0/b","expect":"NOT_DIRECTORY"}
        {"time_us":3,"worker":1,"op":"rename","path":"ROOT/0","destination":"ROOT/1","expect":"ALREADY_EXISTS"}
        {"time_us":4,"worker":1,"op":"delete","path":"ROOT/a","expect":"NOT_EMPTY"}
        {"time_us":5,"worker":1,"op":"delete","path":"ROOT/a","recursive":true,"expect":"OK"}
        {"time_us":6,"worker":1,"op":"setattr","path":"ROOT/0","size":77,"expect":"OK"}
        {"time_us":7,"worker":1,"op":"stat","path":"ROOT/0","expect":"NOT_FOUND"}
        """;
    Path trace =
        Files.writeString(directory.resolve("trace.jsonl"), (setup + timed).replace("ROOT", root));
    Path reportFile = directory.resolve("report.json");
    Path historyFile = directory.resolve("history.jsonl");
    Cli.Result result =
        Cli.run(
            SharedCluster.get(),
            "bench",
            "replay",
            trace.toString(),
            "--history=" + historyFile,
            "--report=" + reportFile);
    assertThat(result.exitStatus()).as(result.errors()).isEqualTo(3);
    assertThat(ReportFiles.read(reportFile).wrongAnswerExamples())
        .containsExactly("line 2508: stat \"" + root + "/0\": expected NOT_FOUND, got OK");
    assertThat(Files.readAllLines(historyFile))
        .hasSize(2508)
        .last()
        .asString()
        .contains("\"size\":77");
  }
}
