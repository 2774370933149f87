package io.spatefs.store.disk;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Detects a hung disk by the age of a node's oldest unfinished read or write. Thread-safe. */
public final class DiskMonitor {
  public static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** Work on the disk that is in progress until it is closed. */
  public interface Operation extends AutoCloseable {
    @Override
    void close();
  }

  private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
  private volatile long elapsedNanos;
  private volatile boolean stalled;

  /** A thread has one operation at a time. */
  public Operation startOperation() {
    Thread thread = Thread.currentThread();
    startNanosByThread.put(thread, elapsedNanos);
    return () -> startNanosByThread.remove(thread);
  }

  /** Is called by one thread. Unlike a clock, its ticks do not count a pause of the process. */
  public void advanceTime(Duration tick) {
    long nowNanos = elapsedNanos + tick.toNanos();
    elapsedNanos = nowNanos;
    stalled =
        startNanosByThread.values().stream()
            .anyMatch(startNanos -> nowNanos - startNanos > STALL_TIMEOUT.toNanos());
  }

  public boolean isStalled() {
    return stalled;
  }
}
