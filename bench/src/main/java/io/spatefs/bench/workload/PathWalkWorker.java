package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.wire.EntryType;
import org.jspecify.annotations.Nullable;

/**
 * Stats every ancestor before each operation of another worker, as a kernel without a cache does.
 */
final class PathWalkWorker implements Worker {
  private static final Check DIRECTORY =
      Check.expectAttributes(
          actual ->
              actual.getType() == EntryType.DIRECTORY
                  ? null
                  : "expected DIRECTORY, got " + actual.getType());

  private final Worker delegate;
  private @Nullable Step pendingStep;
  private int depth;

  /** All ancestors of the paths of {@code delegate} must exist. */
  PathWalkWorker(Worker delegate) {
    this.delegate = delegate;
  }

  @Override
  public Step createNextStep() {
    if (pendingStep == null) {
      pendingStep = delegate.createNextStep();
      depth = 0;
    }
    Step step = pendingStep;
    if (++depth < step.operation().path().getDepth()) {
      return new Step(
          Operation.of(OperationKind.STAT, step.operation().path().getPrefix(depth)), DIRECTORY);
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
