package io.spatefs.store.postgres;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.store.ReadCosts;
import io.spatefs.store.server.OperationQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A thread that executes together the calls that arrived during its previous batch. */
final class BatchWorker implements AutoCloseable {
  private static final int MAX_QUEUED_CALLS = 16_384;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final OperationQueue<Call> queue = new OperationQueue<>(MAX_QUEUED_CALLS);
  private final Thread thread;

  /** {@code maxBatchCost} is in the unit of {@link ReadCosts#estimateCost}. */
  BatchWorker(String name, EventLoop loop, int maxBatchCost, Consumer<List<Call>> executor) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(() -> executeBatches(loop, maxBatchCost, executor));
  }

  /** Must be called on the loop, where the call's result is delivered. */
  void submitCall(Call call) {
    if (!queue.offer(call.operation, call.submitNanos, call)) {
      call.deliverResult();
    }
  }

  private void executeBatches(EventLoop loop, int maxBatchCost, Consumer<List<Call>> executor) {
    try {
      while (true) {
        List<Call> batch = new ArrayList<>();
        int byteCount = 0;
        int cost = 0;
        do {
          Call call = queue.take();
          call.recordStart();
          batch.add(call);
          byteCount += call.operation.getSerializedSize();
          cost += ReadCosts.estimateCost(call.operation.getRead());
        } while (!queue.isEmpty() && cost < maxBatchCost && byteCount < MAX_BATCH_BYTES);
        executor.accept(batch);
        loop.execute(() -> batch.forEach(Call::deliverResult));
      }
    } catch (InterruptedException _) {
      // The worker was closed.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
