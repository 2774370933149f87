package io.spatefs.fuse.file;

import io.spatefs.fuse.inode.Inode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Publishes the writes that changes must not overtake. All changes that wait for a file share one
 * publication of it. See journal/markers-and-other-files.md.
 */
final class SharedPublications {
  private static final int MIN_THREAD_COUNT = 32;
  private static final int MAX_THREAD_COUNT = 256;

  /** A publication may hold a blob's descriptor, and most descriptors are needed elsewhere. */
  private static final int DESCRIPTORS_PER_THREAD = 8;

  private final Executor pool;
  private final Map<Goal, CompletableFuture<Optional<IOException>>> running =
      new ConcurrentHashMap<>();

  /** The writes that {@code inode} had while its clean count was {@code cleanCount}. */
  private record Goal(Inode inode, long cleanCount) {}

  SharedPublications(Executor pool) {
    this.pool = pool;
  }

  /** A change waits for one round of commits while the pool has a thread for each of its files. */
  static ExecutorService createPool(long descriptorLimit, ThreadFactory threads) {
    int threadCount =
        Math.clamp(descriptorLimit / DESCRIPTORS_PER_THREAD, MIN_THREAD_COUNT, MAX_THREAD_COUNT);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), threads);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Publishes the earlier writes of {@code inodes} in parallel, and throws if any stay. */
  void publishAll(List<Inode> inodes, int threadId) throws IOException {
    // All counts are read first, or the wait for one file would add later writes to the next.
    List<Goal> goals =
        inodes.stream().map(inode -> new Goal(inode, inode.writes.getCleanCount())).toList();
    List<CompletableFuture<Optional<IOException>>> results = new ArrayList<>();
    for (Goal goal : goals) {
      goal.inode.writes.appendGate.recordCaller(threadId);
      // The caller would only wait, so it publishes the last file itself.
      results.add(startPublication(goal, results.size() + 1 < goals.size() ? pool : Runnable::run));
    }
    List<IOException> failures =
        results.stream().flatMap(result -> result.join().stream()).toList();
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private CompletableFuture<Optional<IOException>> startPublication(Goal goal, Executor executor) {
    CompletableFuture<Optional<IOException>> started = new CompletableFuture<>();
    CompletableFuture<Optional<IOException>> earlier = running.putIfAbsent(goal, started);
    if (earlier != null) {
      return earlier;
    }
    return started.completeAsync(
        () -> {
          try {
            return tryPublish(goal.inode, goal.cleanCount);
          } finally {
            running.remove(goal);
          }
        },
        executor);
  }

  /** Returns the failure, after which the file keeps its writes. */
  static Optional<IOException> tryPublish(Inode inode, long cleanCount) {
    try {
      inode.writes.publishEarlierWrites(cleanCount);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }
}
