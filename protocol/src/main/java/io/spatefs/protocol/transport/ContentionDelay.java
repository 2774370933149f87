package io.spatefs.protocol.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * A send interval that grows while the calling thread waits for a core, and decays to zero
 * otherwise. Unpaced loops spend all spare CPU time on small packets, so that a machine with many
 * of them has no slack for a failover.
 */
final class ContentionDelay {
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final boolean AVAILABLE = Files.isReadable(SCHEDULER_STATISTICS);
  private static final long SAMPLE_INTERVAL_NANOS = 100_000_000;
  private static final double MAX_WAIT_FRACTION = 0.03;
  private static final int INCREASE_STEP_COUNT = 10;
  private static final int DECREASE_STEP_COUNT = 60;

  private final long maxNanos;
  private final LongSupplier totalWaitNanos;
  private long delayNanos;
  private long sampleNanos;
  private long sampledWaitNanos;

  ContentionDelay(long maxNanos, LongSupplier totalWaitNanos, long nowNanos) {
    this.maxNanos = maxNanos;
    this.totalWaitNanos = totalWaitNanos;
    sampleNanos = nowNanos;
  }

  long updateDelayNanos(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (maxNanos > 0 && elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      long waitNanos = totalWaitNanos.getAsLong();
      delayNanos =
          waitNanos - sampledWaitNanos > MAX_WAIT_FRACTION * elapsedNanos
              ? Math.min(maxNanos, delayNanos + maxNanos / INCREASE_STEP_COUNT)
              : Math.max(
                  0,
                  delayNanos
                      - maxNanos / DECREASE_STEP_COUNT * (elapsedNanos / SAMPLE_INTERVAL_NANOS));
      sampleNanos = nowNanos;
      sampledWaitNanos = waitNanos;
    }
    return delayNanos;
  }

  /** Returns the calling thread's total time in a run queue, or 0 if the system does not tell. */
  static long readRunQueueNanos() {
    try {
      return AVAILABLE
          ? Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1])
          : 0;
    } catch (IOException e) {
      // For example without a free file descriptor. Only the batch size depends on the value.
      return 0;
    }
  }
}
