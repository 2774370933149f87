package io.spatefs.client.content;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.spatefs.client.Futures;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.RetryableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a collector's blocking tasks on a bounded number of threads, which end when idle. */
final class ParallelTasks {
  private final ThreadPoolExecutor executor;

  interface Task<T> {
    void run(T item) throws IOException;
  }

  ParallelTasks(String threadName, int threadCount) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, /* daemon= */ true));
    executor.allowCoreThreadTimeOut(true);
  }

  /**
   * Waits for {@code task} on all {@code items}, and then throws a failure, if there was one. After
   * an outage no further item starts, because each would wait for its own deadline.
   */
  <T> void runAll(List<T> items, Task<T> task) throws IOException {
    if (items.size() == 1) {
      task.run(items.get(0));
      return;
    }
    AtomicReference<@Nullable IOException> outage = new AtomicReference<>();
    AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (T item : items) {
      results.add(
          CompletableFuture.runAsync(
              () -> {
                try {
                  if (outage.get() == null) {
                    task.run(item);
                  }
                } catch (RetryableException | OutcomeUnknownException e) {
                  outage.set(e);
                } catch (IOException e) {
                  failure.compareAndSet(null, e);
                }
              },
              executor));
    }
    Futures.join(Futures.collectResults(results));
    IOException thrown = outage.get() != null ? outage.get() : failure.get();
    if (thrown != null) {
      throw thrown;
    }
  }
}
