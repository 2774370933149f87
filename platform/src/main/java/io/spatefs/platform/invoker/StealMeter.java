package io.spatefs.platform.invoker;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures the share of this virtual machine's demand for CPU that its hypervisor withholds. The
 * average is over demand and not over time, because an idle machine shows no contention.
 */
final class StealMeter {
  static final Path PROC_STAT = Path.of("/proc/stat");

  /** Columns of the first line in proc_stat(5): user, nice, system, irq and softirq. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7};

  private static final int STEAL_COLUMN = 8;

  /** The time constant: two core-minutes of demand, at 100 ticks a second. */
  private static final double SMOOTHING_TICKS = 12_000;

  private final Path statFile;
  private long demandTicks;
  private long stealTicks;
  private volatile double stealFraction;

  StealMeter(Path statFile) {
    this.statFile = statFile;
  }

  /** Blocks. The first sample covers the time since boot. Without the file, the result stays 0. */
  void takeSample() throws IOException {
    if (!Files.isReadable(statFile)) {
      return;
    }
    List<String> columns =
        Splitter.on(' ').omitEmptyStrings().splitToList(Files.readAllLines(statFile).getFirst());
    long newStealTicks = Long.parseLong(columns.get(STEAL_COLUMN));
    long newDemandTicks =
        newStealTicks
            + IntStream.of(BUSY_COLUMNS).mapToObj(columns::get).mapToLong(Long::parseLong).sum();
    double addedTicks = (double) (newDemandTicks - demandTicks);
    if (addedTicks > 0) {
      double weight = demandTicks == 0 ? 1 : -Math.expm1(-addedTicks / SMOOTHING_TICKS);
      double previous = stealFraction;
      stealFraction = previous + weight * ((newStealTicks - stealTicks) / addedTicks - previous);
    }
    demandTicks = newDemandTicks;
    stealTicks = newStealTicks;
  }

  int getStealPercent() {
    return Math.clamp(Math.round(100 * stealFraction), 0, 99);
  }
}
