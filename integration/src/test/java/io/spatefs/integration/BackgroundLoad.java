package io.spatefs.integration;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Workers that repeat an operation until they are closed. Closing reports the first failure. */
public final class BackgroundLoad implements AutoCloseable {
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong completedCount = new AtomicLong();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<Long>> workers;
  private volatile boolean stopped;

  /** Receives an index that is unique across workers. */
  public interface Operation {
    void run(long index) throws IOException;
  }

  public BackgroundLoad(int workerCount, Operation operation) {
    workers =
        Stream.generate(() -> executor.submit(() -> runWorker(operation)))
            .limit(workerCount)
            .toList();
  }

  /** Returns once operations that started after this call have completed, or one has failed. */
  public void waitForProgress() {
    long expectedCount = startedCount.get() + 5L * workers.size();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                completedCount.get() >= expectedCount || workers.stream().anyMatch(Future::isDone));
  }

  private long runWorker(Operation operation) throws IOException {
    while (!stopped) {
      operation.run(startedCount.getAndIncrement());
      completedCount.incrementAndGet();
    }
    return completedCount.get();
  }

  @Override
  public void close() throws ExecutionException, InterruptedException {
    stopped = true;
    executor.close();
    for (Future<Long> worker : workers) {
      worker.get();
    }
  }
}
