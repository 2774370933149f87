package io.spatefs.store.server;

import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.store.ReadCosts;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue that gives half of its consumer's work to the operations with the smallest {@code
 * backlog}, and half to the oldest, counting their wait in the client. A client that keeps up thus
 * overtakes a stampede, and the others share the capacity in proportion to their demand. Operations
 * that state neither value stay in order. Thread-safe.
 */
public final class OperationQueue<T> {
  private record Entry<T>(long sequence, long submitNanos, int backlog, int cost, T item) {}

  private final int capacity;
  private final NavigableSet<Entry<T>> byAge =
      new TreeSet<>(
          Comparator.<Entry<T>>comparingLong(Entry::submitNanos)
              .thenComparingLong(Entry::sequence));
  private final NavigableSet<Entry<T>> byBacklog =
      new TreeSet<>(
          Comparator.<Entry<T>>comparingInt(Entry::backlog).thenComparingLong(Entry::sequence));

  /** The cost served by backlog, minus the cost served by age. */
  private int costBalance;

  private long lastSequence;

  public OperationQueue(int capacity) {
    this.capacity = capacity;
  }

  /** Returns false if the queue is full. */
  public synchronized boolean offer(StoreOperation operation, long nowNanos, T item) {
    if (byAge.size() >= capacity) {
      return false;
    }
    long submitNanos = nowNanos - TimeUnit.MICROSECONDS.toNanos(operation.getWaitMicros());
    var entry =
        new Entry<>(
            ++lastSequence,
            submitNanos,
            operation.getBacklog(),
            ReadCosts.estimateCost(operation.getRead()),
            item);
    byAge.add(entry);
    byBacklog.add(entry);
    notifyAll();
    return true;
  }

  /** Returns null if the queue is empty. */
  public synchronized @Nullable T poll() {
    return byAge.isEmpty() ? null : removeNext();
  }

  /** Blocks while the queue is empty. */
  public synchronized T take() throws InterruptedException {
    while (byAge.isEmpty()) {
      wait();
    }
    return removeNext();
  }

  public synchronized boolean isEmpty() {
    return byAge.isEmpty();
  }

  private T removeNext() {
    boolean oldestFirst = costBalance > 0;
    Entry<T> entry = (oldestFirst ? byAge : byBacklog).removeFirst();
    (oldestFirst ? byBacklog : byAge).remove(entry);
    costBalance += oldestFirst ? -entry.cost : entry.cost;
    return entry.item;
  }
}
