package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Deletes its share of the input files. When none is left, it creates each file that it deletes.
 */
final class DeleteWorker implements Worker {
  private final InputFiles inputs;
  private final int workerCount;
  private final Supplier<SpatePath> newPaths;
  private long nextFile;
  private @Nullable SpatePath createdPath;

  DeleteWorker(InputFiles inputs, int workerId, int workerCount, Supplier<SpatePath> newPaths) {
    this.inputs = inputs;
    this.workerCount = workerCount;
    this.newPaths = newPaths;
    // The workers of the probe session have ids from workerCount and no share.
    nextFile = workerId < workerCount ? workerId : inputs.getFileCount();
  }

  @Override
  public Step createNextStep() {
    SpatePath path = createdPath;
    createdPath = null;
    if (nextFile < inputs.getFileCount()) {
      path = inputs.getPath(nextFile);
      nextFile += workerCount;
    } else if (path == null) {
      createdPath = newPaths.get();
      return new OwnedEntry(EntryType.FILE).createAt(createdPath);
    }
    return Step.expectSuccess(Operation.of(OperationKind.DELETE, path));
  }

  @Override
  public void reset() {
    createdPath = null;
  }
}
