package io.spatefs.client.content;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.RetryableException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs blocking tasks on a bounded number of threads, which end when idle. */
public final class ParallelTasks {
  private final ThreadPoolExecutor executor;

  /** The work for one item. */
  public interface Task<T> {
    void run(T item) throws IOException;
  }

  public ParallelTasks(String threadName, int threadCount) {
    executor = createExecutor(threadName, threadCount);
  }

  public static ThreadPoolExecutor createExecutor(String threadName, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, /* daemon= */ true));
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /**
   * Waits for {@code task} on all {@code items}, and then throws a failure, if there was one. After
   * an outage no further item starts, because each would wait for its own deadline.
   */
  public <T> void runAll(List<T> items, Task<T> task) throws IOException {
    if (items.size() == 1) {
      task.run(items.get(0));
      return;
    }
    AtomicReference<@Nullable IOException> outage = new AtomicReference<>();
    List<Callable<Boolean>> calls = new ArrayList<>();
    for (T item : items) {
      calls.add(
          () -> {
            try {
              if (outage.get() == null) {
                task.run(item);
              }
            } catch (RetryableException | OutcomeUnknownException e) {
              outage.set(e);
            }
            return true;
          });
    }
    try {
      List<Future<Boolean>> results = executor.invokeAll(calls);
      IOException outageError = outage.get();
      if (outageError != null) {
        throw outageError;
      }
      for (Future<Boolean> result : results) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the collector was interrupted");
    }
  }
}
