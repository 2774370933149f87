package io.spatefs.admin.task;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Counts rows, and prints the count and the rate every few seconds. Thread-safe. */
public final class ProgressMeter implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 5;

  private final LongAdder count = new LongAdder();
  private final long startNanos = System.nanoTime();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final String unit;
  private final PrintWriter output;

  /** {@code unit} follows the count, as in "entries imported". */
  public ProgressMeter(String unit, PrintWriter output) {
    this.unit = unit;
    this.output = output;
    var _ =
        timer.scheduleAtFixedRate(
            () -> printMessage(formatProgress()),
            INTERVAL_SECONDS,
            INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  public void addCount(long increment) {
    count.add(increment);
  }

  public void printMessage(String message) {
    output.println(message);
  }

  public String formatProgress() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long total = count.sum();
    return String.format(
        Locale.ROOT, "%,d %s in %.1f s (%,.0f/s)", total, unit, seconds, total / seconds);
  }

  @Override
  public void close() {
    timer.close();
  }
}
