package io.spatefs.store.postgres;

import io.spatefs.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/** A thread that executes together the calls that arrived during its previous batch. */
final class BatchWorker implements AutoCloseable {
  private static final int MAX_QUEUED_CALLS = 16_384;
  private static final int MAX_BATCH_CALLS = 1024;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final BlockingQueue<Call> queue = new ArrayBlockingQueue<>(MAX_QUEUED_CALLS);
  private final Thread thread;

  BatchWorker(String name, EventLoop loop, Consumer<List<Call>> executor) {
    thread = Thread.ofPlatform().name(name).daemon().start(() -> executeBatches(loop, executor));
  }

  /** Must be called on the loop, where the call's result is delivered. */
  void submitCall(Call call) {
    if (!queue.offer(call)) {
      call.deliverResult();
    }
  }

  private void executeBatches(EventLoop loop, Consumer<List<Call>> executor) {
    try {
      while (true) {
        List<Call> batch = new ArrayList<>();
        int byteCount = 0;
        do {
          batch.add(queue.take());
          byteCount += batch.getLast().operation.getSerializedSize();
        } while (!queue.isEmpty() && batch.size() < MAX_BATCH_CALLS && byteCount < MAX_BATCH_BYTES);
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
