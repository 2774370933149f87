package io.spatefs.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class BatcherTest {
  @Test
  void waitingCallersShareABatchAndItsFailure() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Queue<List<Integer>> batches = new ConcurrentLinkedQueue<>();
    Batcher<Integer> batcher =
        new Batcher<>(
            3,
            items -> {
              batches.add(items);
              release.join();
              if (items.contains(3)) {
                throw new IOException("injected");
              }
            });
    List<FutureTask<Boolean>> calls = new ArrayList<>();
    for (int item = 0; item < 6; item++) {
      List<Integer> items = List.of(item);
      FutureTask<Boolean> call =
          new FutureTask<>(
              () -> {
                batcher.submitItems(items);
                return true;
              });
      calls.add(call);
      Thread caller = new Thread(call);
      caller.start();
      int runningCount = Math.min(2, calls.size());
      await()
          .forever()
          .until(() -> batches.size() == runningCount && caller.getState() == Thread.State.WAITING);
    }

    release.complete(true);

    for (int item : List.of(0, 1, 5)) {
      assertThat(calls.get(item).get()).isTrue();
    }
    for (int item : List.of(2, 3, 4)) {
      assertThatThrownBy(calls.get(item)::get).hasRootCauseMessage("injected");
    }
    assertThat(batches)
        .containsExactlyInAnyOrder(List.of(0), List.of(1), List.of(2, 3, 4), List.of(5));
  }
}
