package io.spatefs.protocol.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * A send interval that grows while the calling thread waits for a core, and decays to zero
 * otherwise. Unpaced loops spend all spare CPU time on small packets, so that a machine with many
 * of them has no slack for a failover.
 */
final class ContentionDelay {
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final boolean AVAILABLE = Files.isReadable(SCHEDULER_STATISTICS);
  private static final long SAMPLE_INTERVAL_NANOS = 100_000_000;
  private static final double MAX_WAIT_FRACTION = 0.08;

  /** Waking an idle core also counts as a wait, so a loop that mostly sleeps is not contended. */
  private static final double MIN_RUNNABLE_FRACTION = 0.6;

  private static final int INCREASE_STEP_COUNT = 10;
  private static final int DECREASE_STEP_COUNT = 60;

  /** A thread's total times on a core and in a run queue. */
  record Times(long runNanos, long waitNanos) {
    static final Times ZERO = new Times(0, 0);
  }

  private final long maxNanos;
  private final Supplier<Times> timesReader;
  private long delayNanos;
  private long sampleNanos;
  private Times sampledTimes = Times.ZERO;

  ContentionDelay(long maxNanos, Supplier<Times> timesReader, long nowNanos) {
    this.maxNanos = maxNanos;
    this.timesReader = timesReader;
    sampleNanos = nowNanos;
  }

  long updateDelayNanos(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (maxNanos > 0 && elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      Times times = timesReader.get();
      long waitNanos = times.waitNanos - sampledTimes.waitNanos;
      long runnableNanos = waitNanos + times.runNanos - sampledTimes.runNanos;
      delayNanos =
          waitNanos > MAX_WAIT_FRACTION * elapsedNanos
                  && runnableNanos > MIN_RUNNABLE_FRACTION * elapsedNanos
              ? Math.min(maxNanos, delayNanos + maxNanos / INCREASE_STEP_COUNT)
              : Math.max(
                  0,
                  delayNanos
                      - maxNanos / DECREASE_STEP_COUNT * (elapsedNanos / SAMPLE_INTERVAL_NANOS));
      sampleNanos = nowNanos;
      sampledTimes = times;
    }
    return delayNanos;
  }

  /** Returns the calling thread's times, or zeros if the system does not tell them. */
  static Times readThreadTimes() {
    if (!AVAILABLE) {
      return Times.ZERO;
    }
    try {
      String[] fields = Files.readString(SCHEDULER_STATISTICS).split(" ", -1);
      return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException e) {
      // For example without a free file descriptor. Only the batch size depends on the value.
      return Times.ZERO;
    }
  }
}
