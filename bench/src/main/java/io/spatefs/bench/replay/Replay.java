package io.spatefs.bench.replay;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.Progress;
import io.spatefs.bench.load.RunMonitor;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.setup.SetupExecutor;
import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Target;
import io.spatefs.protocol.SpatePath;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays one shard of a trace. */
public final class Replay {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replay.class);

  /** How far the reader stays ahead of the schedule. More would only lengthen collector pauses. */
  private static final Duration READ_AHEAD = Duration.ofMillis(500);

  private static final Duration START_DELAY = Duration.ofMillis(200);

  private static final int MAX_WARMUP_COUNT = 10_000;

  /** Well below one instance's capacity, so that the warm-up does not grow the fleet. */
  private static final int WARMUP_RATE = 5000;

  private final ReplayPlan plan;
  private final ClientPlan clientPlan;
  private final long traceChecksum;
  private final Map<String, Object> conditions = new HashMap<>();

  private long warmupCount = MAX_WARMUP_COUNT;

  /** The first line that has not been run. */
  private @Nullable TraceLine nextLine;

  /**
   * Validates the whole trace, so that an invalid line changes nothing. A pipe can be read only
   * once, so its lines are validated as they run.
   */
  public Replay(ReplayPlan plan, ClientPlan clientPlan) throws IOException {
    this.plan = plan;
    this.clientPlan = clientPlan;
    traceChecksum =
        Files.readAttributes(plan.traceFile(), BasicFileAttributes.class).isOther()
            ? 0
            : validateTrace();
  }

  /**
   * Runs the setup and the timed lines. Calls {@code listener} each second, from another thread.
   */
  public Report run(Target target, Consumer<Progress> listener) throws IOException {
    List<ClientLoop> loops = target.openLoops(clientPlan.threadCount());
    conditions.putAll(target.measureConditions());
    conditions.putAll(clientPlan.getConditions());
    conditions.putAll(
        Map.of("trace", plan.traceFile().toString(), "closed_loop", plan.closedLoop()));
    try (TraceReader reader = openReader();
        HistoryWriter history =
            plan.historyFile() == null ? null : new HistoryWriter(plan.historyFile())) {
      ResultChecker checker = new ResultChecker(history, clientPlan.shard().count() > 1);
      nextLine = reader.readLine();
      warmUpClients(loops);
      LatencyRecorder recorder = new LatencyRecorder(runSetup(reader, loops, checker));
      try (RunMonitor monitor = new RunMonitor(target, recorder, listener)) {
        runTimedLines(
            reader,
            loops,
            new ReplayLoop.Context(
                plan.closedLoop(),
                clientPlan,
                recorder,
                checker,
                new ReadAheadBuffer(),
                new AtomicLong(System.nanoTime()),
                new AtomicBoolean()));
        checker.reportWrongAnswers(recorder);
        Report report = monitor.createReport(conditions);
        if (!reader.getUnknownFields().isEmpty()) {
          LOGGER.warn(
              "ignored fields that the trace format does not define: {}",
              reader.getUnknownFields());
        }
        return report;
      }
    }
  }

  private TraceReader openReader() throws IOException {
    return new TraceReader(
        plan.traceFile().toString(),
        new FileInputStream(plan.traceFile().toFile()),
        !plan.closedLoop());
  }

  private long validateTrace() throws IOException {
    try (TraceReader reader = openReader()) {
      long lineCount = 0;
      while (reader.readLine() != null) {
        lineCount++;
      }
      checkArgument(lineCount > 0, "%s has no operations", plan.traceFile());
      conditions.put("trace_line_count", lineCount);
      warmupCount = Math.min(MAX_WARMUP_COUNT, 100 * lineCount);
      return reader.getChecksum();
    }
  }

  /** Reads missing paths, so that the timed lines wait for neither connections nor the compiler. */
  private void warmUpClients(List<ClientLoop> loops) {
    SetupExecutor executor = new SetupExecutor(loops);
    RateLimiter limiter = RateLimiter.create(Math.ceilDiv(WARMUP_RATE, clientPlan.shard().count()));
    long count = warmupCount / clientPlan.shard().count();
    for (int index = 0; index < count; index++) {
      limiter.acquire();
      executor.submit(
          Operation.of(OperationKind.STAT, SpatePath.parse("/.spate-warmup/" + index + "/missing")),
          (_, _, _) -> {});
    }
    executor.awaitCompletion();
    conditions.put("warmup_operation_count", count);
  }

  /** Runs the setup, or waits for the shard that does. Returns the start of the timed phase. */
  private long runSetup(TraceReader reader, List<ClientLoop> loops, ResultChecker checker)
      throws IOException {
    if (clientPlan.shard().count() == 1) {
      executeSetupLines(reader, loops, checker, () -> {});
      return clientPlan.computeStartNanos(START_DELAY);
    }
    ShardBarrier barrier = new ShardBarrier(loops.getFirst(), clientPlan.shard(), traceChecksum);
    Instant start;
    if (barrier.joinAndElect()) {
      executeSetupLines(reader, loops, checker, barrier::sendHeartbeat);
      start = barrier.releaseShards();
    } else {
      while (nextLine != null && nextLine.setup()) {
        nextLine = reader.readLine();
      }
      start = barrier.awaitRelease();
    }
    // A shard that joins after the common start runs its share on its own schedule.
    Duration remaining = Duration.between(Instant.now(), start);
    return clientPlan.computeStartNanos(remaining.isNegative() ? START_DELAY : remaining);
  }

  private void executeSetupLines(
      TraceReader reader, List<ClientLoop> loops, ResultChecker checker, Runnable onLine)
      throws IOException {
    long setupStartNanos = System.nanoTime();
    long lineCount = 0;
    SetupExecutor setup = new SetupExecutor(loops);
    for (; nextLine != null && nextLine.setup(); nextLine = reader.readLine()) {
      TraceLine line = nextLine;
      setup.submit(
          checker.prepareOperation(line),
          (result, startNanos, endNanos) -> {
            checker.checkResult(line, result, startNanos, endNanos);
            if (!result.isFinal()) {
              throw new IllegalStateException(
                  "setup line " + line.lineNumber() + " got no answer: " + result.describeStatus());
            }
          });
      lineCount++;
      onLine.run();
    }
    setup.awaitCompletion();
    conditions.putAll(
        Map.of(
            "setup_operation_count",
            lineCount,
            "setup_seconds",
            (System.nanoTime() - setupStartNanos) / 1e9));
  }

  private void runTimedLines(TraceReader reader, List<ClientLoop> loops, ReplayLoop.Context context)
      throws IOException {
    List<ReplayLoop> replayLoops =
        loops.stream().map(loop -> new ReplayLoop(loop, context)).toList();
    for (; nextLine != null; nextLine = reader.readLine()) {
      TraceLine line = nextLine;
      if (clientPlan.shard().contains(line.worker())) {
        if (!plan.closedLoop()) {
          limitReadAhead(context.recorder().getStartNanos() + line.timeMicros() * 1000);
        }
        context.buffer().reserveLine(line);
        replayLoops.get(Math.floorMod(HashCommon.mix(line.worker()), loops.size())).addLine(line);
      }
    }
    context.buffer().awaitEmpty();
    if (context.abandoned().get()) {
      LOGGER.warn(
          "the cluster answered nothing for a whole --timeout; the remaining lines count as unfinished");
    }
  }

  private static void limitReadAhead(long scheduledNanos) {
    long excessNanos = scheduledNanos - System.nanoTime() - READ_AHEAD.toNanos();
    if (excessNanos > 0) {
      // Sleeping a little longer lets the reader work in batches.
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(excessNanos).plusMillis(10));
    }
  }
}
