package io.spatefs.namenode.coherence;

import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The writers that wait for one entry's lock, oldest first. One of them is woken at a time. */
final class WriterQueue {
  private static final Comparator<QueuedWriter> ORDER =
      Comparator.comparingLong(QueuedWriter::priority).thenComparingLong(QueuedWriter::index);

  private final Queue<QueuedWriter> writers = new PriorityQueue<>(ORDER);

  /** The writers that hold other locks, and so have to wound each younger holder. */
  private final Queue<QueuedWriter> wounders = new PriorityQueue<>(ORDER);

  private final WaitList deferredReaders = new WaitList();
  private long addedCount;
  private int pruneThreshold = 16;
  private boolean writerRunning;

  private record QueuedWriter(long priority, long index, Waiter waiter, Runnable onWake) {}

  void addWriter(long priority, boolean wounds, Waiter waiter, Runnable onWake) {
    if (writers.size() + wounders.size() >= pruneThreshold) {
      // During an outage the lock is never released, while writers keep timing out.
      writers.removeIf(writer -> writer.waiter.isDone());
      wounders.removeIf(writer -> writer.waiter.isDone());
      pruneThreshold = 16 + 2 * (writers.size() + wounders.size());
    }
    QueuedWriter writer = new QueuedWriter(priority, addedCount++, waiter, onWake);
    writers.add(writer);
    if (wounds) {
      wounders.add(writer);
    }
  }

  /** Returns false if no writer waits. */
  boolean wakeOldestWriter() {
    QueuedWriter oldest = findOldest(writers);
    if (oldest == null) {
      return false;
    }
    writerRunning = true;
    oldest.onWake.run();
    oldest.waiter.wake();
    return true;
  }

  /** Returns whether a woken writer has yet to end its run. */
  boolean isWriterRunning() {
    return writerRunning;
  }

  void endRun() {
    writerRunning = false;
  }

  /** Returns the priority with which the queue contests the lock. */
  long getWoundPriority() {
    QueuedWriter oldest = findOldest(wounders);
    return oldest == null ? LockHolder.NO_PRIORITY : oldest.priority;
  }

  /** Returns the readers that are woken once the queue is empty or the entry is locked again. */
  WaitList getDeferredReaders() {
    return deferredReaders;
  }

  void wakeAll() {
    writers.forEach(writer -> writer.waiter.wake());
    deferredReaders.wakeAll();
  }

  private static @Nullable QueuedWriter findOldest(Queue<QueuedWriter> queue) {
    while (!queue.isEmpty() && queue.element().waiter.isDone()) {
      queue.remove();
    }
    return queue.peek();
  }
}
