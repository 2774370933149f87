package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** A file that one worker creates and another worker of the same thread polls for. */
final class Marker {
  private final SpatePath path;
  private boolean createSent;

  /** The create was acknowledged, or a poll found the file. */
  private boolean observed;

  Marker(SpatePath path) {
    this.path = path;
  }

  boolean isObserved() {
    return observed;
  }

  Step createFile() {
    createSent = true;
    return new Step(
        Operation.of(OperationKind.CREATE, path), result -> checkAnswer(Status.OK, result));
  }

  /** Accepts exactly the answers that linearizability allows. */
  Step pollFile() {
    boolean observedAtStart = observed;
    return new Step(
        Operation.of(OperationKind.STAT, path),
        result ->
            checkAnswer(
                observedAtStart || (createSent && result.status() == Status.OK)
                    ? Status.OK
                    : Status.NOT_FOUND,
                result));
  }

  private @Nullable String checkAnswer(Status expected, Result result) {
    observed |= result.status() == Status.OK;
    return Check.compareStatus(expected, result);
  }
}
