package io.spatefs.s3;

import io.spatefs.client.content.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Combines the few items of concurrent callers, like a group commit: while two partial batches run,
 * the next one fills. Thread-safe.
 */
final class Batcher<T> {
  private final int maxSize;
  private final ParallelTasks.Task<List<T>> action;
  private final Semaphore permits = new Semaphore(2);

  /** Guarded by this. */
  private @Nullable Batch openBatch;

  private final class Batch {
    final List<T> items = new ArrayList<>();

    /** Its first caller runs it, and the others wait. */
    final FutureTask<Boolean> task = new FutureTask<>(this::runAction);

    private boolean runAction() throws IOException {
      permits.acquireUninterruptibly();
      try {
        synchronized (Batcher.this) {
          openBatch = openBatch == this ? null : openBatch;
        }
        action.run(items);
        return true;
      } finally {
        permits.release();
      }
    }
  }

  Batcher(int maxSize, ParallelTasks.Task<List<T>> action) {
    this.maxSize = maxSize;
    this.action = action;
  }

  /** Returns when the action has succeeded for {@code items}, which must fit into one batch. */
  void submitItems(List<T> items) throws IOException {
    if (items.size() > maxSize / 2) {
      action.run(items);
      return;
    }
    Batch batch;
    synchronized (this) {
      if (openBatch == null || openBatch.items.size() + items.size() > maxSize) {
        openBatch = new Batch();
      }
      batch = openBatch;
      batch.items.addAll(items);
    }
    batch.task.run();
    Tasks.awaitResult(batch.task);
  }
}
