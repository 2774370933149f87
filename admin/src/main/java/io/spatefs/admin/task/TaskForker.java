package io.spatefs.admin.task;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking tasks, which may fork others, on a bounded number of threads. At the bound a task
 * runs on its caller's thread, so recursion cannot deadlock. No task starts after a failure.
 */
public final class TaskForker {
  private final Semaphore spareThreads;
  private final ThreadFactory threadFactory;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** A blocking task. An {@link IOException} is rethrown as {@link UncheckedIOException}. */
  public interface Task {
    void run() throws IOException;
  }

  /** One task of a range. */
  public interface IndexedTask {
    void run(int index) throws IOException;
  }

  /** {@code threadCount} includes the calling thread. */
  public TaskForker(int threadCount, ThreadFactory threadFactory) {
    spareThreads = new Semaphore(threadCount - 1);
    this.threadFactory = threadFactory;
  }

  /** Runs {@code task} for each index in {@code [start, end)}, and waits for all. */
  public static void runRange(int threadCount, int start, int end, IndexedTask task) {
    TaskForker forker = new TaskForker(threadCount, Thread.ofPlatform().factory());
    AtomicInteger nextIndex = new AtomicInteger(start);
    try (Group group = forker.openGroup()) {
      for (int thread = 0; thread < threadCount; thread++) {
        group.forkTask(
            () -> {
              for (int index = nextIndex.getAndIncrement();
                  index < end;
                  index = nextIndex.getAndIncrement()) {
                forker.throwFirstFailure();
                task.run(index);
              }
            });
      }
    }
  }

  public Group openGroup() {
    return new Group();
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (IOException e) {
      firstFailure.compareAndSet(null, new UncheckedIOException(e));
    } catch (RuntimeException | Error e) {
      firstFailure.compareAndSet(null, e);
    }
  }

  private void throwFirstFailure() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }

  /** Tasks that are awaited together. Any thread may fork one until the group is closed. */
  public final class Group implements AutoCloseable {
    private final Semaphore finishedTasks = new Semaphore(0);
    private final AtomicInteger forkedCount = new AtomicInteger();
    private volatile boolean failureThrown;

    public void forkTask(Task task) {
      if (firstFailure.get() != null) {
        failureThrown = true;
        throwFirstFailure();
      }
      if (!spareThreads.tryAcquire()) {
        runTask(task);
        return;
      }
      threadFactory
          .newThread(
              () -> {
                runTask(task);
                spareThreads.release();
                finishedTasks.release();
              })
          .start();
      // Subtracting the finished tasks keeps the count from overflowing.
      forkedCount.addAndGet(1 - finishedTasks.drainPermits());
    }

    /** Waits for the group's tasks, and throws the first failure of any task. */
    @Override
    public void close() {
      finishedTasks.acquireUninterruptibly(forkedCount.get());
      // An exception cannot suppress itself.
      if (!failureThrown) {
        throwFirstFailure();
      }
    }
  }
}
