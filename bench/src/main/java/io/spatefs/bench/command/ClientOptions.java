package io.spatefs.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.Progress;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.ReportFiles;
import io.spatefs.bench.target.ClientKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that built-in workloads and trace replay share. */
public final class ClientOptions {
  /** Differs from the status of an error, after which there is no report. */
  private static final int WRONG_ANSWER_EXIT_STATUS = 3;

  @Option(names = "--report", paramLabel = "FILE", description = "Writes the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--clients",
      paramLabel = "KIND",
      description =
          "shared (default): workers share connections; separate: each has its own session and sockets; nodes: 40 share a client and its cache, as on a compute node.")
  private ClientKind clientKind = ClientKind.SHARED;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Generator threads. Default: ${DEFAULT-VALUE}.")
  private int threadCount = ClientPlan.DEFAULT.threadCount();

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Runs the workers whose number is I modulo N.")
  private String shard = Shard.WHOLE.toString();

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description = "Starts measuring at this Unix time, which all shards share.")
  private @Nullable Long startEpochSecond;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long an operation is retried before it counts as unfinished. Default: 1m.")
  private Duration timeout = ClientPlan.DEFAULT.timeout();

  @Option(names = "--quiet", description = "Omits the progress line of each second.")
  private boolean quiet;

  /** Validates the options, so that a mistake does not surface after a long run. */
  public ClientPlan createPlan() {
    if (reportFile != null) {
      checkArgument(
          !Files.isDirectory(reportFile)
              && Files.isDirectory(reportFile.toAbsolutePath().resolveSibling("")),
          "--report is %s; expected a file in an existing directory",
          reportFile);
    }
    return new ClientPlan(
        threadCount,
        clientKind,
        Shard.parse(shard),
        startEpochSecond == null ? null : Instant.ofEpochSecond(startEpochSecond),
        timeout);
  }

  public void printProgress(Progress progress) {
    if (!quiet) {
      System.err.println(progress.formatLine());
    }
  }

  @Nullable Path getReportFile() {
    return reportFile;
  }

  /** Prints and writes {@code report}, and returns the exit status. */
  public int publishReport(Report report) throws IOException {
    return publishReport(report, reportFile);
  }

  static int publishReport(Report report, @Nullable Path reportFile) throws IOException {
    System.out.println(report.formatSummary());
    if (reportFile != null) {
      ReportFiles.write(reportFile, report);
    }
    if (report.wrongAnswerCount() > 0) {
      return WRONG_ANSWER_EXIT_STATUS;
    }
    return report.hasPassed() ? 0 : 1;
  }
}
