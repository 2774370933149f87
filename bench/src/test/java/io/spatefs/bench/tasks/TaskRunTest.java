package io.spatefs.bench.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.LoadProfile;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.report.ReportFiles;
import io.spatefs.bench.report.ReportMerger;
import io.spatefs.bench.report.TaskSummary;
import io.spatefs.bench.target.ClientKind;
import io.spatefs.bench.workload.Layout;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fault is Python code that replaces a function of {@code os} before the worker starts. */
class TaskRunTest {
  private static final int WORKER_COUNT = 3;

  /** An open loop with a fixed seed runs the same number of tasks on a machine of any speed. */
  private static final LoadProfile OPEN_LOOP = LoadProfile.parse("100:300ms");

  @TempDir private Path directory = Path.of("");
  private ClientPlan clientPlan = ClientPlan.DEFAULT;
  private int maxFileBytes = TaskPlan.MAX_FILE_BYTES;

  @BeforeEach
  void allowSearchByWorkers() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  @Test
  void runsAndCleansUpTasksAsAnOrdinaryUser() throws IOException {
    Report report = runTasks("");

    assertThat(report.wrongAnswerExamples()).isEmpty();
    assertThat(report.hasPassed()).isTrue();
    assertThat(getTasks(report).taskCount()).isBetween(15L, 45L);
    assertThat(getTasks(report).callsPerTask()).isBetween(120.0, 170.0);
    assertThat(report.operations()).hasSize(13);
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> remaining =
          paths.filter(path -> path.toFile().getName().startsWith("task-")).toList();
      assertThat(remaining).hasSizeBetween(1, WORKER_COUNT).allMatch(Files::isRegularFile);
      assertThat(Files.getAttribute(remaining.getFirst(), "unix:uid")).isNotEqualTo(0);
    }
    Path file = directory.resolve("report.json");
    ReportFiles.write(file, report);
    assertThat(getTasks(ReportFiles.read(file)).taskCount())
        .isEqualTo(getTasks(report).taskCount());
  }

  @Test
  void shardsDivideTheWorkersAndTheirReportsAddUp() {
    maxFileBytes = 4096;
    String sizeCheck =
        replaceFunction(
            "write",
            "if get_path(arguments[0])[0] == '/' and os.fstat(arguments[0]).st_size + len(arguments[1]) > 4096: raise OSError(errno.EFBIG, 'EFBIG')");

    List<Report> reports =
        Stream.of(0, 1).map(index -> startShard(new Shard(index, 2), sizeCheck)).toList().stream()
            .map(CompletableFuture::join)
            .toList();
    Report merged = ReportMerger.merge(reports);

    assertThat(reports).allMatch(Report::hasPassed);
    assertThat(getTasks(merged).taskCount())
        .isEqualTo(reports.stream().mapToLong(report -> getTasks(report).taskCount()).sum())
        .isBetween(15L, 45L);
    assertThat(getTasks(merged).callsPerTask()).isBetween(120.0, 170.0);
  }

  private CompletableFuture<Report> startShard(Shard shard, String fault) {
    ClientPlan shardPlan = new ClientPlan(1, ClientKind.SHARED, shard, null, Duration.ofMinutes(1));
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return runTasks(shardPlan, fault);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform()::start);
  }

  @Test
  void chargesTheWaitForAWorkerToEachCall() throws IOException {
    Report report = runTasks(replaceFunction("rmdir", "time.sleep(0.05)"));

    // The last task waits for at least four earlier ones of 100 ms, and is due within 300 ms.
    assertThat(report.reads().maxMs()).isGreaterThan(100);
    assertThat(report.reads().p50Ms()).isGreaterThan(report.fromActualStart().reads().p50Ms());
  }

  @Test
  void countsACorruptedByteAsWrong() throws IOException {
    Report report =
        runTasks(
            replaceFunction(
                "write",
                "if get_path(arguments[0]).endswith('/output-0.tmp'): return original(arguments[0], arguments[1][:-1] + bytes([arguments[1][-1] ^ 1]))"));

    assertThat(report.wrongAnswerCount()).isGreaterThanOrEqualTo(getTasks(report).taskCount());
    assertThat(report.wrongAnswerExamples()).allMatch(example -> example.contains("read differ"));
  }

  @Test
  void countsAStaleLookupOfTheMarkerAsWrong() throws IOException {
    // The negative entry of a marker lasts until the engine first sleeps, which it does only
    // after it has found the answer stale.
    String fault =
        """
        import os, time
        original, expirations = os.stat, []
        def stat_with_negative_cache(path):
            if path.endswith('/rc') and not expirations:
                raise FileNotFoundError()
            expirations.clear()
            return original(path)
        os.stat, time.sleep = stat_with_negative_cache, expirations.append
        """;

    Report report = runTasks(fault);

    assertThat(report.wrongAnswerCount()).isEqualTo(getTasks(report).taskCount());
    assertThat(report.wrongAnswerExamples()).allMatch(example -> example.contains("stale answer"));
    assertThat(report.unfinishedCount()).isZero();
  }

  @Test
  void countsAMarkerThatPrecedesItsDataAsWrong() throws IOException {
    // The writes to stdout stay in the writer's cache.
    Report report =
        runTasks(
            replaceFunction(
                "write",
                "if get_path(arguments[0]).endswith('/stdout'): return len(arguments[1])"));

    assertThat(report.wrongAnswerCount()).isEqualTo(getTasks(report).taskCount());
    assertThat(report.wrongAnswerExamples())
        .allMatch(example -> example.contains("stdout': st_size is 0"));
  }

  @Test
  void countsARefusedTaskAsUnfinished() throws IOException {
    Report report = runTasks(replaceFunction("rename", "raise OSError(errno.EIO, 'EIO')"));

    assertThat(report.wrongAnswerCount()).isZero();
    assertThat(getTasks(report).unfinishedCount()).isEqualTo(getTasks(report).taskCount());
    assertThat(report.worstWindowWriteP99Ms()).isInfinite();
  }

  @Test
  void endsAtTheTimeoutIfCallsNeverReturn() throws IOException {
    clientPlan = new ClientPlan(1, ClientKind.SHARED, Shard.WHOLE, null, Duration.ofMillis(200));

    Report report = runTasks(replaceFunction("rename", "time.sleep(600)"));

    assertThat(getTasks(report).unfinishedCount())
        .isEqualTo(getTasks(report).taskCount())
        .isGreaterThan(WORKER_COUNT);
  }

  @Test
  void countsTheTasksOfExitedWorkersAsUnfinished() throws IOException {
    Report report = runTasks(replaceFunction("chmod", "os._exit(1)"));

    assertThat(getTasks(report).unfinishedCount())
        .isEqualTo(getTasks(report).taskCount())
        .isGreaterThan(WORKER_COUNT);
  }

  @Test
  void rejectsMountsOfDifferentDirectories() throws IOException {
    Path other = Files.createDirectory(directory.resolve("other"));

    try (TaskRun run = new TaskRun(createPlan(other), clientPlan)) {
      assertThatThrownBy(run::runSetup).hasMessageContaining("the same directory");
    }
  }

  private TaskPlan createPlan(Path secondMount) {
    return new TaskPlan(
        List.of(directory, secondMount),
        new Layout(SpatePath.parse("/run"), 4, 5, 2, Layout.DEFAULT_ZIPF_EXPONENT),
        OPEN_LOOP,
        WORKER_COUNT,
        maxFileBytes,
        Duration.ZERO,
        "bench",
        1);
  }

  private Report runTasks(String fault) throws IOException {
    return runTasks(clientPlan, fault);
  }

  private Report runTasks(ClientPlan plan, String fault) throws IOException {
    try (TaskRun run = new TaskRun(createPlan(directory), plan, fault + TaskWorker.readProgram())) {
      run.runSetup();
      return run.runLoad(() -> null, _ -> {}, new CompletableFuture<>());
    }
  }

  /** Returns code that runs {@code statement} before each call of {@code os.functionName}. */
  private static String replaceFunction(String functionName, String statement) {
    return """
        import os
        original = os.%1$s
        def get_path(descriptor):
            return os.readlink(f'/proc/self/fd/{descriptor}')
        def replacement(*arguments):
            %2$s
            return original(*arguments)
        os.%1$s = replacement
        """
        .formatted(functionName, statement);
  }

  private static TaskSummary getTasks(Report report) {
    return Objects.requireNonNull(report.tasks());
  }
}
