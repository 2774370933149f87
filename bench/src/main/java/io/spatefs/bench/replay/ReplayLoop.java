package io.spatefs.bench.replay;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.target.ClientKind;
import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.target.Session;
import io.spatefs.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs the timed lines of the workers of one thread: each worker's in order, none before its time.
 */
final class ReplayLoop {
  /**
   * What the threads of a replay share.
   *
   * @param lastAnswerNanos when any operation last got a final answer
   * @param abandoned set once no operation was answered for a whole timeout
   */
  record Context(
      boolean closedLoop,
      ClientPlan clientPlan,
      LatencyRecorder recorder,
      ResultChecker checker,
      ReadAheadBuffer buffer,
      AtomicLong lastAnswerNanos,
      AtomicBoolean abandoned) {}

  /** Replies are read after this many lines have been dispatched. */
  private static final int MAX_DISPATCH_COUNT = 1024;

  private final ClientLoop clientLoop;
  private final Context context;
  private final Queue<TraceLine> futureLines = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean dispatchScheduled = new AtomicBoolean();

  private final Long2ObjectOpenHashMap<BusyWorker> busyWorkers = new Long2ObjectOpenHashMap<>();
  private final Map<Long, Session> dedicatedSessions = new HashMap<>();
  private @Nullable Session newestSession;

  /** Completes once an interrupted loop has recorded every line that was due. */
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  private boolean interrupted;

  private static final class BusyWorker {
    /** The line in flight, and then the lines that are due. */
    final Queue<TraceLine> lines = new ArrayDeque<>(2);

    long sentNanos;
  }

  ReplayLoop(ClientLoop clientLoop, Context context) {
    this.clientLoop = clientLoop;
    this.context = context;
  }

  /** Adds the next line in file order. Called by the reader's thread. */
  void addLine(TraceLine line) {
    futureLines.add(line);
    scheduleDispatch();
  }

  /** Starts no line that is not due yet. Due lines that do not end soon count as unfinished. */
  CompletableFuture<Void> interrupt() {
    clientLoop
        .loop()
        .execute(
            () -> {
              interrupted = true;
              clientLoop
                  .loop()
                  .schedule(
                      busyWorkers.isEmpty() ? Duration.ZERO : ClientPlan.INTERRUPT_TIMEOUT,
                      this::abandonDueLines);
            });
    return stopped;
  }

  private void abandonDueLines() {
    try {
      for (BusyWorker worker : busyWorkers.values()) {
        recordResult(worker.lines.remove(), Result.of(Status.OUTCOME_UNKNOWN), worker.sentNanos);
        worker.lines.forEach(this::skipLine);
      }
      stopped.complete(null);
    } catch (RuntimeException e) {
      stopped.completeExceptionally(e);
    }
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled.get()
        && !futureLines.isEmpty()
        && dispatchScheduled.compareAndSet(false, true)) {
      clientLoop.loop().execute(this::dispatchDueLines);
    }
  }

  private void dispatchDueLines() {
    if (interrupted) {
      return;
    }
    long nowNanos = System.nanoTime();
    int dispatchCount = 0;
    for (TraceLine line = futureLines.peek(); line != null; line = futureLines.peek()) {
      long scheduledNanos = getScheduledNanos(line, context.recorder.getStartNanos());
      if (scheduledNanos - nowNanos > 0 || ++dispatchCount > MAX_DISPATCH_COUNT) {
        clientLoop
            .loop()
            .schedule(
                Duration.ofNanos(Math.max(0, scheduledNanos - System.nanoTime())),
                this::dispatchDueLines);
        return;
      }
      BusyWorker worker = busyWorkers.computeIfAbsent(line.worker(), _ -> new BusyWorker());
      worker.lines.add(futureLines.remove());
      if (worker.lines.size() == 1) {
        runNextLine(line.worker(), worker);
      }
    }
    dispatchScheduled.set(false);
    scheduleDispatch();
  }

  private void runNextLine(long workerId, BusyWorker worker) {
    while (context.abandoned.get() && !worker.lines.isEmpty()) {
      skipLine(worker.lines.remove());
    }
    TraceLine line = worker.lines.peek();
    if (line == null) {
      busyWorkers.remove(workerId);
      return;
    }
    worker.sentNanos = System.nanoTime();
    selectSession(workerId)
        .execute(
            context.checker.prepareOperation(line),
            result -> {
              try {
                if (!stopped.isDone()) {
                  recordResult(worker.lines.remove(), result, worker.sentNanos);
                  runNextLine(workerId, worker);
                }
              } catch (RuntimeException e) {
                context.buffer.abort(e);
              }
            });
  }

  private void skipLine(TraceLine line) {
    context.recorder.recordUnfinished(
        line.operation().kind(), getScheduledNanos(line, System.nanoTime()));
    context.checker.skipLine(line);
    context.buffer.releaseLine(line);
  }

  private void recordResult(TraceLine line, Result result, long startNanos) {
    long endNanos = System.nanoTime();
    if (result.isFinal()) {
      context.recorder.recordCompletion(
          line.operation().kind(), getScheduledNanos(line, startNanos), startNanos, endNanos);
      context.lastAnswerNanos.lazySet(endNanos);
    } else {
      context.recorder.recordUnfinished(
          line.operation().kind(), getScheduledNanos(line, startNanos));
      // Against a stopped cluster, each remaining line of a worker would wait for its own timeout.
      if (context.lastAnswerNanos.get() - startNanos < 0
          && endNanos - startNanos > context.clientPlan.timeout().toNanos() / 2) {
        context.abandoned.set(true);
      }
    }
    context.checker.checkResult(line, result, startNanos, endNanos);
    context.buffer.releaseLine(line);
  }

  private long getScheduledNanos(TraceLine line, long closedLoopNanos) {
    return context.closedLoop
        ? closedLoopNanos
        : context.recorder.getStartNanos() + line.timeMicros() * 1000;
  }

  /** Workers share sessions in the order of their first lines. */
  private Session selectSession(long workerId) {
    ClientKind kind = context.clientPlan.clientKind();
    if (kind == ClientKind.SHARED) {
      return clientLoop.sharedSession();
    }
    return dedicatedSessions.computeIfAbsent(
        workerId,
        _ -> {
          if (newestSession == null
              || dedicatedSessions.size() % kind.getWorkersPerSession() == 0) {
            newestSession = clientLoop.openSession(kind);
          }
          return newestSession;
        });
  }
}
