package io.spatefs.namenode.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.VirtualTimeLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopSchedulerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final int CAPACITY = 100;

  private long busyNanos;
  private final VirtualTimeLoop loop =
      new VirtualTimeLoop() {
        @Override
        public long getMonotonicNanos() {
          return super.getMonotonicNanos() + busyNanos;
        }
      };
  private final LoopScheduler scheduler = new LoopScheduler(loop);
  private final List<String> executed = new ArrayList<>();

  @Test
  void runsQueuedWorkByPriority() {
    exhaustSlice();
    scheduler.offerClientRequest("client", 1, 0, createTask("client"), CAPACITY);
    scheduler.offerPeerRequest("peer", 0, createTask("peer"), CAPACITY);
    scheduler.submitResumed(createTask("resumed"));
    runUntilIdle();

    assertThat(executed).containsExactly("resumed", "peer", "client");
    assertThat(scheduler.canRunRequest(loop.getMonotonicNanos())).isTrue();
  }

  @Test
  void resumedTasksRunAfterRequestsHaveUsedTheSlice() {
    exhaustSlice();
    scheduler.submitResumed(createTask("resumed"));
    scheduler.runResumedTasks();

    assertThat(executed).containsExactly("resumed");
  }

  @Test
  void burstOfResumedTasksDoesNotDelayRequests() {
    submitResumedTasks(60);
    List<Long> delaysNanos = new ArrayList<>();
    long startNanos = loop.getMonotonicNanos();
    Runnable request =
        () -> {
          delaysNanos.add(loop.getMonotonicNanos() - startNanos);
          busyNanos += MILLISECOND_NANOS / 4;
        };
    for (int index = 0; index < 10; index++) {
      scheduler.offerClientRequest("client", 1, 0, request, CAPACITY);
    }
    runUntilIdle();

    assertThat(executed).hasSize(60);
    assertThat(delaysNanos).hasSize(10).allMatch(nanos -> nanos < 5 * MILLISECOND_NANOS);
  }

  @Test
  void sustainedBacklogOfResumedTasksAdmitsOneRequestPerBudget() {
    submitResumedTasks(300);
    loop.runUntil(() -> executed.size() > 201, 1_000 * MILLISECOND_NANOS);
    executed.clear();

    assertThat(scheduler.canRunRequest(loop.getMonotonicNanos())).isFalse();
    scheduler.offerClientRequest("client", 1, 0, createTask("first"), CAPACITY);
    scheduler.offerClientRequest("client", 1, 0, createTask("second"), CAPACITY);
    runUntilIdle();

    assertThat(executed.indexOf("first")).isEqualTo(5);
    assertThat(executed.indexOf("second")).isEqualTo(11);
  }

  @Test
  void peerRequestsForOnePartitionDoNotStarveClients() {
    exhaustSlice();
    for (int index = 0; index < 50; index++) {
      scheduler.offerPeerRequest("peer", 0, createTask("peer"), CAPACITY);
    }
    scheduler.offerClientRequest("client", 1, 1, createTask("client"), CAPACITY);
    runUntilIdle();

    assertThat(executed.indexOf("client")).isBetween(8, 11);
  }

  @Test
  void backgroundWorkDelaysFurtherBackgroundWork() {
    long startNanos = loop.getMonotonicNanos();
    busyNanos += 12 * MILLISECOND_NANOS;
    scheduler.chargeBackground(startNanos);
    scheduler.submitBackground(createTask("background"));

    assertThat(scheduler.hasBackgroundTime()).isFalse();
    assertThat(loop.runUntil(() -> !executed.isEmpty(), 59 * MILLISECOND_NANOS)).isFalse();
    assertThat(loop.runUntil(() -> !executed.isEmpty(), MILLISECOND_NANOS)).isTrue();
    assertThat(scheduler.hasBackgroundTime()).isTrue();
  }

  @Test
  void cleanupTakesTheBackgroundShareOfAnIdleLoopAndDoesNotDelayMoves() {
    fillCleanupQueue();

    loop.runUntil(() -> false, 100 * MILLISECOND_NANOS);
    int cleanupCount = executed.size();
    assertThat(cleanupCount).isBetween(15, 25);
    assertThat(scheduler.hasBackgroundTime()).isTrue();
    scheduler.submitBackground(createTask("move"));
    runUntilIdle();

    assertThat(executed).hasSize(CAPACITY + 1);
    assertThat(executed.indexOf("move")).isBetween(cleanupCount, cleanupCount + 1);
  }

  @ParameterizedTest
  @CsvSource({"false, 5", "true, 55"})
  void cleanupOfABusyLoopFollowsItsMutations(boolean mutation, int expectedMillis) {
    fillCleanupQueue();
    loop.scheduleRepeating(
        Duration.ofNanos(100_000), () -> scheduler.getCleanupQueue().recordClientRequest(mutation));

    runUntilIdle();

    assertThat(executed).hasSizeBetween(expectedMillis - 2, expectedMillis + 2);
  }

  @ParameterizedTest
  @CsvSource({"false, 100, 50", "true, 1000, 5"})
  void scansTakeHalfOfAnIdleLoopAndYieldToMutations(boolean busy, int millis, int expectedMillis) {
    for (int index = 0; index < CAPACITY; index++) {
      scheduler.getScanQueue().offerRequest(0, createTask("scan"), 10 * CAPACITY);
    }
    if (busy) {
      loop.scheduleRepeating(
          Duration.ofNanos(100_000), () -> scheduler.getScanQueue().recordClientRequest(true));
    }
    long endNanos = loop.getMonotonicNanos() + millis * MILLISECOND_NANOS;

    loop.runUntil(() -> loop.getMonotonicNanos() >= endNanos, millis * MILLISECOND_NANOS);

    assertThat(executed).hasSizeBetween(expectedMillis - 3, expectedMillis + 3);
  }

  private void fillCleanupQueue() {
    for (int index = 0; index < CAPACITY; index++) {
      assertThat(scheduler.getCleanupQueue().offerRequest(0, createTask("cleanup"), 10 * CAPACITY))
          .isTrue();
    }
  }

  private void submitResumedTasks(int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      scheduler.submitResumed(createTask("resumed"));
    }
  }

  private void exhaustSlice() {
    assertThat(scheduler.canRunRequest(loop.getMonotonicNanos())).isTrue();
    busyNanos += 20 * MILLISECOND_NANOS;
    assertThat(scheduler.canRunRequest(loop.getMonotonicNanos())).isFalse();
  }

  /** Returns a task that takes one millisecond. */
  private Runnable createTask(String name) {
    return () -> {
      executed.add(name);
      busyNanos += MILLISECOND_NANOS;
    };
  }

  private void runUntilIdle() {
    loop.runUntil(() -> false, 1_000 * MILLISECOND_NANOS);
  }
}
