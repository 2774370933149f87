package io.spatefs.bench.replay;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Map<String, Object> conditions = new ConcurrentHashMap<>();

  private long warmupCount = MAX_WARMUP_COUNT;

  /** The first line that has not been run. */
  private @Nullable TraceLine nextLine;

  /** This shard's fraction of the timed lines up to its last one. */
  private volatile double loadShare = 1;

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
   * Runs the setup and the timed lines, or those that are due before {@code interruption}
   * completes. Calls {@code listener} each second, from another thread.
   */
  public Report run(Target target, Consumer<Progress> listener, CompletableFuture<?> interruption)
      throws IOException {
    List<ClientLoop> loops = target.openLoops(clientPlan.threadCount());
    conditions.putAll(target.measureConditions());
    conditions.putAll(clientPlan.getConditions());
    conditions.putAll(
        Map.of("trace", plan.traceFile().toString(), "closed_loop", plan.closedLoop()));
    try (TraceReader reader = openReader();
        HistoryWriter history =
            plan.historyFile() == null ? null : new HistoryWriter(plan.historyFile())) {
      ResultChecker checker = new ResultChecker(history, clientPlan.shard().count() > 1);
      Optional<Long> startNanos =
          callUntilInterrupted(
              () -> {
                nextLine = reader.readLine();
                warmUpClients(loops);
                return runSetup(reader, loops, checker);
              },
              interruption);
      LatencyRecorder recorder = new LatencyRecorder(startNanos.orElseGet(System::nanoTime));
      try (RunMonitor monitor = new RunMonitor(target, recorder, listener)) {
        if (startNanos.isPresent()) {
          runTimedPhase(reader, loops, recorder, checker, interruption);
        }
        checker.reportMismatches(recorder);
        return monitor.createReport(conditions, loadShare);
      }
    }
  }

  /** {@code task} gets its own thread, because a read of a pipe cannot be interrupted. */
  private static <T> Optional<T> callUntilInterrupted(
      Callable<T> task, CompletableFuture<?> interruption) throws IOException {
    CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    var _ = interruption.thenRun(() -> result.complete(Optional.empty()));
    Thread.ofPlatform()
        .name("bench-reader")
        .daemon()
        .start(
            () -> {
              try {
                result.complete(Optional.of(task.call()));
              } catch (Throwable e) {
                result.completeExceptionally(e);
              }
            });
    try {
      return result.join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw e;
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

  private void runTimedPhase(
      TraceReader reader,
      List<ClientLoop> loops,
      LatencyRecorder recorder,
      ResultChecker checker,
      CompletableFuture<?> interruption)
      throws IOException {
    var context =
        new ReplayLoop.Context(
            plan.closedLoop(),
            clientPlan,
            recorder,
            checker,
            new ReadAheadBuffer(),
            new AtomicLong(System.nanoTime()),
            new AtomicBoolean());
    List<ReplayLoop> replayLoops =
        loops.stream().map(loop -> new ReplayLoop(loop, context)).toList();
    Optional<List<String>> unknownFields =
        callUntilInterrupted(
            () -> {
              runTimedLines(reader, replayLoops, context);
              return reader.getUnknownFields();
            },
            interruption);
    if (unknownFields.isEmpty()) {
      context.buffer().abort(new CancellationException());
      replayLoops.stream().map(ReplayLoop::interrupt).toList().forEach(CompletableFuture::join);
    } else if (!unknownFields.get().isEmpty()) {
      LOGGER.warn("ignored fields that the trace format does not define: {}", unknownFields.get());
    }
  }

  private void runTimedLines(TraceReader reader, List<ReplayLoop> loops, ReplayLoop.Context context)
      throws IOException {
    long lineCount = 0;
    long ownLineCount = 0;
    for (; nextLine != null; nextLine = reader.readLine()) {
      TraceLine line = nextLine;
      lineCount++;
      if (clientPlan.shard().contains(line.worker())) {
        loadShare = (double) ++ownLineCount / lineCount;
        if (!plan.closedLoop()) {
          limitReadAhead(context.recorder().getStartNanos() + line.timeMicros() * 1000);
        }
        context.buffer().reserveLine(line);
        loops.get(Math.floorMod(HashCommon.mix(line.worker()), loops.size())).addLine(line);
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
