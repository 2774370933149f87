package io.spatefs.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.LoadPlan;
import io.spatefs.bench.load.LoadProfile;
import io.spatefs.bench.load.LoadRun;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.target.ClientKind;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.workload.BuiltInWorkload;
import io.spatefs.bench.workload.Layout;
import io.spatefs.bench.workload.Workload;
import io.spatefs.bench.workload.WorkloadType;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class LoadRunTest {
  private static Report runLoad(
      FakeTarget target, LoadProfile profile, ClientPlan clientPlan, Runnable afterSetup) {
    LoadRun run = createRun(target, profile, clientPlan);
    afterSetup.run();
    return run.runLoad(_ -> {});
  }

  private static LoadRun createRun(FakeTarget target, LoadProfile profile, ClientPlan clientPlan) {
    Workload workload =
        new BuiltInWorkload(WorkloadType.PIPELINE, new Layout(SpatePath.parse("/b"), 5, 3, 3, 1));
    LoadRun run =
        new LoadRun(target, new LoadPlan(workload, profile, 100, Duration.ZERO, 5, 1), clientPlan);
    run.runSetup();
    return run;
  }

  private static ClientPlan createClientPlan(ClientKind kind, Duration timeout) {
    return new ClientPlan(2, kind, Shard.WHOLE, null, timeout);
  }

  @Test
  void shardRefusesToStartUntilAllSetupsAreComplete() {
    try (FakeTarget target = new FakeTarget()) {
      IntFunction<LoadRun> createShard =
          index ->
              createRun(
                  target,
                  LoadProfile.parse("1000:1s"),
                  new ClientPlan(
                      1, ClientKind.SHARED, new Shard(index, 2), null, Duration.ofMillis(1)));
      LoadRun first = createShard.apply(0);
      assertThatIllegalStateException()
          .isThrownBy(first::awaitOtherShards)
          .withMessageContaining("shards [1] of 2 did not finish their setup");
      createShard.apply(1).awaitOtherShards();
      first.awaitOtherShards();
    }
  }

  @Test
  void stallCountsInTheLatencyOfEveryOperationScheduledInIt() {
    try (FakeTarget target = new FakeTarget()) {
      ClientPlan clientPlan = createClientPlan(ClientKind.SHARED, Duration.ofMinutes(1));
      Report report =
          runLoad(
              target,
              LoadProfile.parse("4000:500ms"),
              clientPlan,
              () -> target.stallNextOperation(Duration.ofSeconds(1)));
      assertThat(report.operationCount()).isBetween(1850L, 2150L);
      assertThat(report.reads().p50Ms()).isGreaterThan(500);
      assertThat(report.fromActualStart().reads().p50Ms()).isLessThan(report.reads().p50Ms());
      assertThat(report.hasPassed()).isTrue();
    }
  }

  @Test
  void interruptedRunReportsTheOperationsThatWereDue() {
    try (FakeTarget target = new FakeTarget()) {
      LoadRun run =
          createRun(
              target,
              LoadProfile.parse("1000:60m"),
              createClientPlan(ClientKind.SHARED, Duration.ofMinutes(1)));
      CompletableFuture<Void> interruption = new CompletableFuture<>();
      Report report = run.runLoad(_ -> interruption.complete(null), interruption);
      assertThat(report.operationCount()).isPositive();
      assertThat(report.wrongAnswerCount()).isZero();
    }
  }

  @Test
  void unansweredAndQueuedOperationsAreUnfinished() {
    AtomicBoolean stopped = new AtomicBoolean();
    try (FakeTarget target =
        new FakeTarget(
            (namespace, operation) -> stopped.get() ? null : namespace.applyOperation(operation))) {
      Report report =
          runLoad(
              target,
              LoadProfile.parse("10000:100ms"),
              createClientPlan(ClientKind.SHARED, Duration.ofMillis(100)),
              () -> stopped.set(true));
      assertThat(report.unfinishedCount())
          .isEqualTo(report.operationCount())
          .isBetween(900L, 1100L);
      assertThat(report.worstWindowReadP99Ms()).isInfinite();
      assertThat(report.operationsPerSecond()).isZero();
    }
  }

  @Test
  void separateSessionsFollowTheLoad() {
    try (FakeTarget target = new FakeTarget()) {
      Report report =
          runLoad(
              target,
              LoadProfile.parse("0-5000:100ms, 5000:200ms, 500:100ms"),
              createClientPlan(ClientKind.SEPARATE, Duration.ofMinutes(1)),
              () -> {});
      assertThat(report.hasPassed()).isTrue();
      assertThat(target.maxSessionCount).hasValue(100);
      assertThat(target.openSessionCount).hasValue(10);
    }
  }

  @Test
  void fortyWorkersShareTheSessionOfANode() {
    try (FakeTarget target = new FakeTarget()) {
      Report report =
          runLoad(
              target,
              LoadProfile.parse("0-5000:100ms, 5000:200ms, 500:100ms"),
              createClientPlan(ClientKind.NODES, Duration.ofMinutes(1)),
              () -> {});
      assertThat(report.hasPassed()).isTrue();
      // Each of the two threads has 50 workers, of which 5 stay active.
      assertThat(target.maxSessionCount).hasValue(4);
      assertThat(target.openSessionCount).hasValue(2);
    }
  }

  @Test
  void saturatingRunReportsWrongAnswers() {
    AtomicBoolean broken = new AtomicBoolean();
    try (FakeTarget target =
        new FakeTarget(
            (namespace, operation) ->
                broken.get() ? Result.of(Status.NOT_EMPTY) : namespace.applyOperation(operation))) {
      Report report =
          runLoad(
              target,
              LoadProfile.createSaturating(Duration.ofMillis(100)),
              createClientPlan(ClientKind.SHARED, Duration.ofMinutes(1)),
              () -> broken.set(true));
      assertThat(report.wrongAnswerCount())
          .isGreaterThanOrEqualTo(report.operationCount())
          .isGreaterThanOrEqualTo(100);
      assertThat(report.wrongAnswerExamples().getFirst())
          .contains("mkdirs", "expected OK, got NOT_EMPTY");
    }
  }

  @Test
  void invalidProfileNamesTheSegment() {
    assertThatThrownBy(() -> LoadProfile.parse("3000:20s,fast")).hasMessageContaining("'fast'");
  }
}
