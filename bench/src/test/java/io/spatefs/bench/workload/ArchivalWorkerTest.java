package io.spatefs.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.spatefs.bench.FakeNamespace;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivalWorkerTest {
  private final FakeNamespace namespace = new FakeNamespace();
  private long nowNanos;

  /** Runs for 30 simulated seconds, and returns the wrong answers. */
  private List<String> runWorkers(int workerCount, Function<Operation, Result> target) {
    Layout layout = new Layout(SpatePath.parse("/b"), 5, 3, 3, 0);
    new BuiltInWorkload(WorkloadType.ARCHIVAL, layout)
        .createSetup(Shard.WHOLE)
        .forEach(namespace::applyOperation);
    List<RetiredTree> trees =
        IntStream.range(0, ArchivalWorker.TREE_COUNT)
            .mapToObj(index -> new RetiredTree(layout, index))
            .toList();
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    SplittableRandom random = new SplittableRandom(1);
    List<ArchivalWorker> workers =
        IntStream.range(0, workerCount)
            .mapToObj(
                id ->
                    new ArchivalWorker(
                        new InputFiles(layout), trees, id, workerCount, ticker, random))
            .toList();
    List<String> errors = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      nowNanos += Duration.ofMillis(10).toNanos();
      Step step = workers.get(index % workerCount).createNextStep();
      Optional.ofNullable(step.check().findError(target.apply(step.operation())))
          .ifPresent(errors::add);
    }
    return errors;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void everyTreeIsRenamedAndDeleted(int workerCount) {
    assertThat(runWorkers(workerCount, namespace::applyOperation)).isEmpty();
    assertThat(namespace.listPaths()).noneMatch(path -> path.matches("/b/(project|retired)-.*"));
  }

  @ParameterizedTest
  @EnumSource(names = {"RENAME", "DELETE"})
  void lostWriteIsDetected(OperationKind lostKind) {
    assertThat(
            runWorkers(
                9,
                operation ->
                    operation.kind() == lostKind
                        ? Result.of(Status.OK)
                        : namespace.applyOperation(operation)))
        .isNotEmpty();
  }

  @Test
  void treeThatReappearsIsDetected() {
    RetiredTree tree = new RetiredTree(new Layout(SpatePath.parse("/b"), 1, 1, 3, 0), 0);
    RetiredTree.View view = tree.new View();
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 50; index++) {
      assertThat(view.statFile(random).check().findError(Result.of(Status.NOT_FOUND))).isNull();
    }
    assertThat(view.statFile(random).check().findError(Result.of(Status.OK))).isNotNull();
  }
}
