package io.spatefs.platform.invoker;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures how busy this machine is, and the share of its demand for CPU that its hypervisor
 * withholds. The latter's average is over demand and not over time, because an idle machine shows
 * no contention.
 */
final class CpuMeter {
  static final Path PROC_STAT = Path.of("/proc/stat");

  /** Columns of the first line in proc_stat(5): user, nice, system, irq and softirq. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7};

  /** The columns idle and iowait. */
  private static final int[] IDLE_COLUMNS = {4, 5};

  private static final int STEAL_COLUMN = 8;

  /** At four samples a second, the time constant is about a second. */
  private static final double BUSY_SMOOTHING = 0.25;

  /** The time constant: two core-minutes of demand, at 100 ticks a second. */
  private static final double SMOOTHING_TICKS = 12_000;

  private final Path statFile;
  private long demandTicks;
  private long stealTicks;
  private long idleTicks;
  private volatile double stealFraction;
  private volatile double busyFraction;

  CpuMeter(Path statFile) {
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
    long newDemandTicks = newStealTicks + sumColumns(columns, BUSY_COLUMNS);
    long newIdleTicks = sumColumns(columns, IDLE_COLUMNS);
    double addedTicks = (double) (newDemandTicks - demandTicks);
    if (addedTicks > 0) {
      double weight = demandTicks == 0 ? 1 : -Math.expm1(-addedTicks / SMOOTHING_TICKS);
      double previous = stealFraction;
      stealFraction = previous + weight * ((newStealTicks - stealTicks) / addedTicks - previous);
    }
    double elapsedTicks = addedTicks + Math.max(0, newIdleTicks - idleTicks);
    if (elapsedTicks > 0) {
      double previous = busyFraction;
      busyFraction = previous + BUSY_SMOOTHING * (addedTicks / elapsedTicks - previous);
    }
    idleTicks = newIdleTicks;
    demandTicks = newDemandTicks;
    stealTicks = newStealTicks;
  }

  private static long sumColumns(List<String> columns, int[] indexes) {
    return IntStream.of(indexes).mapToObj(columns::get).mapToLong(Long::parseLong).sum();
  }

  int getBusyPercent() {
    return Math.clamp(Math.round(100 * busyFraction), 0, 100);
  }

  int getStealPercent() {
    return Math.clamp(Math.round(100 * stealFraction), 0, 99);
  }
}
