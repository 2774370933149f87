package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;

/** An operation and the check of its answer. */
public record Step(Operation operation, Check check) {
  private static final Check SUCCESS = Check.expectStatus(Status.OK);

  public static Step expectSuccess(Operation operation) {
    return new Step(operation, SUCCESS);
  }

  public static Step expectMissing(SpatePath path) {
    return new Step(Operation.of(OperationKind.STAT, path), Check.expectStatus(Status.NOT_FOUND));
  }
}
