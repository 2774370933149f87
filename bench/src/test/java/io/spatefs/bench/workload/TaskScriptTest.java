package io.spatefs.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.spatefs.bench.FakeNamespace;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TaskScriptTest {
  private static final Layout LAYOUT = new Layout(SpatePath.parse("/b"), 1, 2, 2, 0);

  private record Run(List<Operation> operations, List<String> errors) {
    List<OperationKind> listKinds() {
      return operations.stream().map(Operation::kind).toList();
    }
  }

  /** Runs {@code workload} on a target that acknowledges and drops what {@code isLost} accepts. */
  private static Run runWorkload(Workload workload, int stepCount, Predicate<Operation> isLost) {
    FakeNamespace namespace = new FakeNamespace();
    workload.createSetup(Shard.WHOLE).forEach(namespace::applyOperation);
    List<Worker> workers = workload.createWorkers(new int[] {0, 1}, 2, new SplittableRandom(1));
    Run run = new Run(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < stepCount; index++) {
      Step step = workers.get(index % 2).createNextStep();
      Result result =
          isLost.test(step.operation())
              ? Result.of(Status.OK)
              : namespace.applyOperation(step.operation());
      run.operations.add(step.operation());
      Optional.ofNullable(step.check().findError(result)).ifPresent(run.errors::add);
    }
    return run;
  }

  private static Run runRandomShape(long seed) {
    return runWorkload(new BuiltInWorkload(WorkloadType.RANDOM, LAYOUT, seed), 800, _ -> false);
  }

  @ParameterizedTest
  @CsvSource({"SPARK_V1, 21", "SPARK_V2, 19", "CROMWELL, 128", "SNAKEMAKE, 45", "PYTHON, 593"})
  void taskHasItsDocumentedLength(WorkloadType type, int operationCount) {
    assertThat(type.createScript(1))
        .extracting(script -> script.instructions().size())
        .isEqualTo(operationCount);
  }

  @ParameterizedTest
  @CsvSource({
    "SPARK_V1, RENAME",
    "SPARK_V2, CREATE",
    "SPARK_V2, SETATTR",
    "CROMWELL, MKDIR",
    "CROMWELL, RENAME",
    "CROMWELL, LINK",
    "SNAKEMAKE, RENAME",
    "SNAKEMAKE, SETATTR",
    "PYTHON, STAT",
    "PYTHON, LIST"
  })
  void droppedOperationIsDetected(WorkloadType type, OperationKind lostKind) {
    Run run =
        runWorkload(
            new BuiltInWorkload(type, LAYOUT), 1000, operation -> operation.kind() == lostKind);
    assertThat(run.errors).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"CROMWELL", "SNAKEMAKE", "PYTHON"})
  void pathWalkStatsEveryAncestor(WorkloadType type) {
    BuiltInWorkload workload = new BuiltInWorkload(type, LAYOUT);
    workload.enablePathWalk();
    Run run = runWorkload(workload, 8000, _ -> false);
    assertThat(run.errors).isEmpty();
    for (int index = 2; index < run.operations.size(); index++) {
      SpatePath path = run.operations.get(index).path();
      if (path.getDepth() > 1 && run.operations.get(index).kind() != OperationKind.DIRECTORY_TIME) {
        assertThat(run.operations.get(index - 4))
            .isEqualTo(Operation.of(OperationKind.STAT, path.getParent()));
        assertThat(run.operations.get(index - 2))
            .isEqualTo(Operation.of(OperationKind.DIRECTORY_TIME, path.getParent()));
      }
    }
  }

  @Test
  void eachSeedGivesAnotherValidShape() {
    Set<List<OperationKind>> shapes = new HashSet<>();
    for (long seed = 0; seed < 50; seed++) {
      Run run = runRandomShape(seed);
      assertThat(run.errors).as("seed %d", seed).isEmpty();
      assertThat(shapes.add(run.listKinds())).as("seed %d", seed).isTrue();
    }
    assertThat(shapes).contains(runRandomShape(7).listKinds());
  }

  @Test
  void scriptWhoseAnswersDependOnOtherTasksIsRejected() {
    TaskScriptBuilder script = new TaskScriptBuilder();
    script.addSharedEntry("output", EntryType.DIRECTORY);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> script.createFile("output/_SUCCESS"))
        .withMessageContaining("lacks the task's name");
    script.listDirectory("output");
    script.createFile("output/part-#");
    assertThatIllegalArgumentException()
        .isThrownBy(script::build)
        .withMessageContaining("depends on other tasks");
  }
}
