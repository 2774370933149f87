package io.spatefs.bench.setup;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.target.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sequence of operations in parallel and in bounded memory, with the results that they would
 * have one after another. One thread calls all its methods.
 */
public final class SetupExecutor {
  private static final int MAX_PENDING_COUNT = 100_000;
  private static final int MAX_IN_FLIGHT_PER_LOOP = 1024;

  /** Receives a result on a client thread. An exception that it throws ends the setup. */
  public interface Callback {
    void onResult(Result result, long startNanos, long endNanos);
  }

  private record Request(Operation operation, Callback callback) {}

  private final List<ClientLoop> loops;
  private final DependencyGraph<Request> graph = new DependencyGraph<>(MAX_PENDING_COUNT);
  private final BlockingQueue<DependencyGraph<Request>.Task> completedTasks =
      new LinkedBlockingQueue<>();
  private volatile @Nullable RuntimeException failure;
  private int pendingCount;
  private int inFlightCount;
  private int nextLoopIndex;

  public SetupExecutor(List<ClientLoop> loops) {
    this.loops = loops;
  }

  /** Adds the next operation. Blocks while too many are pending. */
  public void submit(Operation operation, Callback callback) {
    graph.addTask(operation, new Request(operation, callback));
    pendingCount++;
    runTasks(MAX_PENDING_COUNT);
  }

  public void awaitCompletion() {
    runTasks(0);
  }

  private void runTasks(int maxPendingCount) {
    while (true) {
      sendReadyTasks();
      var task =
          pendingCount > maxPendingCount
              ? Uninterruptibles.takeUninterruptibly(completedTasks)
              : completedTasks.poll();
      if (task == null) {
        return;
      }
      for (; task != null; task = completedTasks.poll()) {
        graph.completeTask(task);
        pendingCount--;
        inFlightCount--;
      }
      RuntimeException thrown = failure;
      if (thrown != null) {
        throw thrown;
      }
    }
  }

  private void sendReadyTasks() {
    List<DependencyGraph<Request>.Task> batch = new ArrayList<>();
    while (inFlightCount < MAX_IN_FLIGHT_PER_LOOP * loops.size()) {
      var task = graph.pollReadyTask();
      if (task == null) {
        break;
      }
      batch.add(task);
      inFlightCount++;
    }
    if (!batch.isEmpty()) {
      nextLoopIndex = (nextLoopIndex + 1) % loops.size();
      ClientLoop loop = loops.get(nextLoopIndex);
      loop.loop().execute(() -> batch.forEach(task -> executeTask(loop.sharedSession(), task)));
    }
  }

  private void executeTask(Session session, DependencyGraph<Request>.Task task) {
    long startNanos = System.nanoTime();
    session.execute(
        task.getValue().operation,
        result -> {
          try {
            task.getValue().callback.onResult(result, startNanos, System.nanoTime());
          } catch (RuntimeException e) {
            failure = e;
          }
          completedTasks.add(task);
        });
  }
}
