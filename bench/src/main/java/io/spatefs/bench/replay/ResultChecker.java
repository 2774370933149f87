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

  private final @Nullable HistoryWriter history;
  private final boolean sharded;
  private final List<String> wrongAnswerExamples = new ArrayList<>();
  private long wrongAnswerCount;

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
    String error = result.isFinal() ? line.findError(result) : null;
    if (error != null) {
      addWrongAnswer(error);
    }
  }

  synchronized void reportWrongAnswers(LatencyRecorder recorder) {
    recorder.recordWrongAnswers(wrongAnswerCount, wrongAnswerExamples);
  }

  private synchronized void addWrongAnswer(String error) {
    if (wrongAnswerCount++ < MAX_EXAMPLE_COUNT) {
      wrongAnswerExamples.add(error);
    }
  }

  private boolean mayListBarrier(TraceLine line) {
    return sharded && line.operation().path().isRoot();
  }
}
