package io.spatefs.bench.replay;

import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the results of a trace's lines and writes them to the history. Thread-safe. */
final class ResultChecker {
  private static final int MAX_EXAMPLE_COUNT = 20;

  /** Later mismatches are judged at once, by the operations known to be unfinished by then. */
  private static final int MAX_DEFERRED_COUNT = 100_000;

  private record Mismatch(TraceLine line, String error) {}

  private final @Nullable HistoryWriter history;
  private final boolean sharded;
  private final List<String> wrongAnswerExamples = new ArrayList<>();
  private final UncertainLines uncertainLines = new UncertainLines();

  /**
   * Judged at the end, because an earlier line is known to be unfinished only after its timeout.
   */
  private final List<Mismatch> deferredMismatches = new ArrayList<>();

  private volatile boolean anyUnfinished;
  private long wrongAnswerCount;
  private long inconclusiveCount;

  ResultChecker(@Nullable HistoryWriter history, boolean sharded) {
    this.history = history;
    this.sharded = sharded;
  }

  /** Returns the operation to send for {@code line}. */
  Operation prepareOperation(TraceLine line) {
    Operation operation = line.operation();
    return operation.kind() == OperationKind.LIST && (history != null || mayListBarrier(line))
        ? new Operation(OperationKind.LIST, operation.path(), null, false, null, null, true)
        : operation;
  }

  void checkResult(TraceLine line, Result rawResult, long startNanos, long endNanos) {
    Result result = mayListBarrier(line) ? ShardBarrier.hideBarriers(rawResult) : rawResult;
    if (history != null) {
      history.writeOperation(line, result, startNanos, endNanos);
    }
    if (!result.isFinal() || anyUnfinished) {
      recordLine(line, result.isFinal());
    }
    String error = result.isFinal() ? line.findError(result) : null;
    if (error != null) {
      addMismatch(new Mismatch(line, error));
    }
  }

  /** Records a line that was never sent. */
  void skipLine(TraceLine line) {
    recordLine(line, false);
  }

  synchronized void reportMismatches(LatencyRecorder recorder) {
    deferredMismatches.forEach(this::judgeMismatch);
    deferredMismatches.clear();
    recorder.recordWrongAnswers(wrongAnswerCount, wrongAnswerExamples);
    recorder.recordInconclusiveAnswers(inconclusiveCount);
  }

  private synchronized void recordLine(TraceLine line, boolean finished) {
    anyUnfinished = true;
    uncertainLines.recordLine(line, finished);
  }

  private synchronized void addMismatch(Mismatch mismatch) {
    if (deferredMismatches.size() < MAX_DEFERRED_COUNT) {
      deferredMismatches.add(mismatch);
    } else {
      judgeMismatch(mismatch);
    }
  }

  private void judgeMismatch(Mismatch mismatch) {
    if (uncertainLines.contains(mismatch.line)) {
      inconclusiveCount++;
    } else if (wrongAnswerCount++ < MAX_EXAMPLE_COUNT) {
      wrongAnswerExamples.add(mismatch.error);
    }
  }

  private boolean mayListBarrier(TraceLine line) {
    return sharded && line.operation().path().isRoot();
  }
}
