package io.spatefs.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spatefs.bench.FakeNamespace;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BuiltInWorkloadTest {
  private final FakeNamespace namespace = new FakeNamespace();
  private final List<Operation> operations = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();

  private void runWorkload(WorkloadType type, int stepCount, Function<Operation, Result> target) {
    Workload workload =
        new BuiltInWorkload(
            type, new Layout(SpatePath.parse("/b"), 10, 5, Layout.DEFAULT_DEPTH, 1));
    workload.createSetup(new Shard(1, 2)).forEach(namespace::applyOperation);
    workload.createSetup(new Shard(0, 2)).forEach(namespace::applyOperation);
    SplittableRandom random = new SplittableRandom(1);
    List<Worker> workers = workload.createWorkers(new int[] {0, 1, 2, 3}, 4, random);
    for (int index = 0; index < stepCount; index++) {
      Step step = workers.get(random.nextInt(workers.size())).createNextStep();
      operations.add(step.operation());
      Optional.ofNullable(step.check().findError(target.apply(step.operation())))
          .ifPresent(errors::add);
    }
  }

  private double computePercent(OperationKind... kinds) {
    return 100.0
        * operations.stream().map(Operation::kind).filter(Set.of(kinds)::contains).count()
        / operations.size();
  }

  @ParameterizedTest
  @EnumSource
  void correctTargetGivesNoWrongAnswer(WorkloadType type) {
    runWorkload(type, 3000, namespace::applyOperation);
    assertThat(errors).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"CREATE", "MKDIR", "MKDIRS", "RENAME", "DELETE", "SETATTR"})
  void lostWriteIsDetected(OperationKind lostKind) {
    runWorkload(
        WorkloadType.PIPELINE,
        3000,
        operation ->
            operation.kind() == lostKind
                ? Result.of(Status.OK)
                : namespace.applyOperation(operation));
    assertThat(errors).isNotEmpty();
  }

  @Test
  void pipelineHasItsMixAndDepths() {
    runWorkload(WorkloadType.PIPELINE, 50_000, namespace::applyOperation);
    assertMix(0.1, 50, 15, 20, 8, 3, 2, 2);
    assertThat(
            operations.stream()
                .filter(operation -> operation.kind() == OperationKind.MKDIRS)
                .map(operation -> operation.path().getDepth()))
        .containsOnly(6, 7, 8, 9, 10);
  }

  @Test
  void spotifyHasItsMix() {
    runWorkload(WorkloadType.SPOTIFY, 200_000, namespace::applyOperation);
    assertMix(0.2, 85.73, 9.01, 2.7, 1.3, 0.02, 0.49, 0.75);
  }

  @Test
  void writeHeavyHasAtLeastSixtyPercentWrites() {
    runWorkload(WorkloadType.WRITE_HEAVY, 10_000, namespace::applyOperation);
    assertThat(computePercent(OperationKind.STAT, OperationKind.LIST)).isLessThan(40);
  }

  @Test
  void pollAcceptsOnlyLinearizableAnswers() {
    Result found = Result.of(Status.OK);
    Result missing = Result.of(Status.NOT_FOUND);
    assertThat(new Marker(SpatePath.parse("/m")).pollFile().check().findError(found)).isNotNull();

    Marker marker = new Marker(SpatePath.parse("/m"));
    Check concurrentPoll = marker.pollFile().check();
    assertThat(marker.createFile().check().findError(found)).isNull();
    assertThat(concurrentPoll.findError(missing)).isNull();
    assertThat(concurrentPoll.findError(found)).isNull();
    assertThat(marker.pollFile().check().findError(missing)).isNotNull();
  }

  private void assertMix(double tolerance, double... expected) {
    double[] actual = {
      computePercent(OperationKind.STAT),
      computePercent(OperationKind.LIST),
      computePercent(OperationKind.CREATE),
      computePercent(OperationKind.RENAME),
      computePercent(OperationKind.MKDIR, OperationKind.MKDIRS),
      computePercent(OperationKind.SETATTR),
      computePercent(OperationKind.DELETE)
    };
    assertThat(actual).containsExactly(expected, within(tolerance));
  }
}
