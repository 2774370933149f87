package io.spatefs.bench.setup;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.bench.FakeNamespace;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.SpatePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DependencyGraphTest {
  @Property(seed = "1", tries = 5000)
  void anyAllowedOrderGivesTheSequentialResults(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Operation> operations = Stream.generate(() -> drawOperation(random)).limit(40).toList();
    FakeNamespace sequential = new FakeNamespace();
    List<String> expected =
        operations.stream()
            .map(operation -> describeResult(sequential.applyOperation(operation)))
            .toList();

    FakeNamespace parallel = new FakeNamespace();
    String[] actual = new String[operations.size()];
    DependencyGraph<Integer> graph = new DependencyGraph<>(1 + random.nextInt(40));
    List<DependencyGraph<Integer>.Task> running = new ArrayList<>();
    for (int addedCount = 0; addedCount < operations.size() || !running.isEmpty(); ) {
      if (addedCount < operations.size() && (running.isEmpty() || random.nextInt(3) > 0)) {
        graph.addTask(operations.get(addedCount), addedCount++);
      } else {
        var task = running.remove(random.nextInt(running.size()));
        actual[task.getValue()] =
            describeResult(parallel.applyOperation(operations.get(task.getValue())));
        graph.completeTask(task);
      }
      Stream.generate(graph::pollReadyTask).takeWhile(Objects::nonNull).forEach(running::add);
    }
    assertThat(actual).containsExactlyElementsOf(expected);
    assertThat(parallel.listPaths()).isEqualTo(sequential.listPaths());
  }

  @Test
  void interleavedMkdirsAndCreatesNeedOneRoundPerLevel() {
    DependencyGraph<Integer> graph = new DependencyGraph<>(100);
    for (int index = 0; index < 1000; index++) {
      SpatePath directory = SpatePath.parse("/runs/r" + index / 10 + "/s" + index);
      graph.addTask(Operation.of(OperationKind.MKDIRS, directory), index);
      graph.addTask(Operation.of(OperationKind.CREATE, directory.resolve("a")), index);
      graph.addTask(Operation.of(OperationKind.CREATE, directory.resolve("b")), index);
    }
    int completedCount = 0;
    for (int round = 0; round < 4; round++) {
      var ready = Stream.generate(graph::pollReadyTask).takeWhile(Objects::nonNull).toList();
      ready.forEach(graph::completeTask);
      completedCount += ready.size();
    }
    assertThat(completedCount).isEqualTo(3000);
  }

  private static Operation drawOperation(RandomGenerator random) {
    OperationKind kind =
        random.nextInt(4) == 0
            ? OperationKind.MKDIRS
            : OperationKind.TRACE_KINDS.get(random.nextInt(OperationKind.TRACE_KINDS.size()));
    return new Operation(
        kind,
        drawPath(random),
        kind == OperationKind.RENAME ? drawPath(random) : null,
        random.nextBoolean(),
        random.nextInt(0777),
        null,
        false);
  }

  private static SpatePath drawPath(RandomGenerator random) {
    return SpatePath.parse(
        random
            .ints(1 + Math.max(random.nextInt(4), random.nextInt(3)), 0, 2)
            .mapToObj(name -> "/" + name)
            .collect(Collectors.joining()));
  }

  private static String describeResult(Result result) {
    return result.status()
        + " "
        + (result.attributes() == null ? 0 : result.attributes().getMode())
        + " "
        + (result.listing() == null ? 0 : result.listing().getNameHashSum());
  }
}
