package io.spatefs.chaos.load;

import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.chaos.history.HistoryChecker;
import io.spatefs.chaos.history.Operation;
import io.spatefs.chaos.history.Verdict;
import io.spatefs.protocol.wire.Attributes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Collects the latencies, stalls and violations of a run. Thread-safe. */
public final class Results {
  private static final int MAX_LOGGED_VIOLATIONS = 5;

  private final LatencyRecorder recorder = new LatencyRecorder(System.nanoTime());
  private final Stalls stalls = new Stalls();
  private final LongAdder linearizedCount = new LongAdder();
  private final AtomicInteger violationCount = new AtomicInteger();
  private final Consumer<String> output;

  /** Starts the clock of the run. */
  public Results(Consumer<String> output) {
    this.output = output;
  }

  public LatencyRecorder getRecorder() {
    return recorder;
  }

  public Stalls getStalls() {
    return stalls;
  }

  /** Returns the number of operations in the histories that were found linearizable. */
  public long getLinearizedCount() {
    return linearizedCount.sum();
  }

  public double getElapsedSeconds() {
    return (System.nanoTime() - recorder.getStartNanos()) / 1e9;
  }

  public void logEvent(String event) {
    output.accept(String.format(Locale.ROOT, "%9.3f s  %s", getElapsedSeconds(), event));
  }

  public void recordLatency(Operation operation, long scheduledNanos) {
    OperationKind kind =
        switch (operation.request().getOperationCase()) {
          case STAT -> OperationKind.STAT;
          case LIST -> OperationKind.LIST;
          case MKDIR -> OperationKind.MKDIR;
          case RENAME -> OperationKind.RENAME;
          case DELETE -> OperationKind.DELETE;
          case SET_ATTRIBUTES -> OperationKind.SETATTR;
          default -> OperationKind.CREATE;
        };
    if (operation.reply() == null) {
      recorder.recordUnfinished(kind, scheduledNanos);
    } else {
      recorder.recordCompletion(kind, scheduledNanos, operation.startNanos(), operation.endNanos());
    }
    stalls.recordOperation(operation.startNanos(), operation.endNanos());
  }

  public void recordViolation(String description) {
    recorder.recordWrongAnswer(description);
    if (violationCount.incrementAndGet() <= MAX_LOGGED_VIOLATIONS) {
      logEvent("VIOLATION: " + description);
    }
  }

  /** A search that ends undecided counts as a violation, because nothing shows that it is none. */
  void checkHistory(Map<String, Attributes> initialEntries, List<Operation> history) {
    Verdict verdict = HistoryChecker.checkHistory(initialEntries, history);
    if (verdict.isValid()) {
      linearizedCount.add(history.size());
    } else {
      recordViolation(verdict.explanation());
    }
  }
}
