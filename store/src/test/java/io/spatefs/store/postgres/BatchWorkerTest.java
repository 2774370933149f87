package io.spatefs.store.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchWorkerTest {
  private static final int MAX_BATCH_COST = 4;

  /** Leaves the delivery of results to the test's thread. */
  private static final class DiscardingLoop extends VirtualTimeLoop {
    @Override
    public void execute(Runnable task) {}
  }

  @Test
  void readWithoutBacklogJoinsTheNextBatchAndReportsItsWait() throws InterruptedException {
    BlockingQueue<List<Call>> batches = new LinkedBlockingQueue<>();
    Semaphore completions = new Semaphore(0);
    try (var worker =
        new BatchWorker(
            "test",
            new DiscardingLoop(),
            MAX_BATCH_COST,
            batch -> {
              batches.add(batch);
              completions.acquireUninterruptibly();
            })) {
      worker.submitCall(createRead(1));
      batches.take();
      IntStream.range(0, 100).forEach(_ -> worker.submitCall(createRead(100)));
      Call light = createRead(1);
      worker.submitCall(light);
      completions.release(101);

      List<Call> batch = batches.take();
      assertThat(batch).hasSize(MAX_BATCH_COST).contains(light);
      Call oldest = batch.getFirst();
      oldest.result = StoreResult.newBuilder();
      oldest.deliverResult();
      assertThat(oldest.result.getQueueDelayMicros()).isPositive();
    }
  }

  private static Call createRead(int backlog) {
    return new Call(
        StoreOperation.newBuilder().setRead(Read.getDefaultInstance()).setBacklog(backlog).build(),
        _ -> {});
  }
}
