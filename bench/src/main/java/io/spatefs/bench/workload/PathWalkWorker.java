package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Stats every ancestor and reads its times before each operation of another worker, as a mount
 * without a cache does.
 */
final class PathWalkWorker implements Worker {
  private final Worker delegate;
  private @Nullable Step pendingStep;
  private int requestCount;

  /** All ancestors of the paths of {@code delegate} must exist. */
  PathWalkWorker(Worker delegate) {
    this.delegate = delegate;
  }

  @Override
  public Step createNextStep() {
    if (pendingStep == null) {
      pendingStep = delegate.createNextStep();
      requestCount = 0;
    }
    Step step = pendingStep;
    int depth = requestCount / 2 + 1;
    if (depth < step.operation().path().getDepth()) {
      OperationKind kind =
          requestCount++ % 2 == 0 ? OperationKind.STAT : OperationKind.DIRECTORY_TIME;
      return new Step(
          Operation.of(kind, step.operation().path().getPrefix(depth)), Check.DIRECTORY);
    }
    pendingStep = null;
    return step;
  }

  @Override
  public void reset() {
    pendingStep = null;
    delegate.reset();
  }
}
