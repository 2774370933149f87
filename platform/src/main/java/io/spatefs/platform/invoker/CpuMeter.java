package io.spatefs.platform.invoker;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures this machine's idle cores, and the share of its demand for CPU that its hypervisor
 * withholds. That is an average over demand and not over time, because an idle machine shows no
 * contention.
 */
final class CpuMeter {
  static final Path PROC_STAT = Path.of("/proc/stat");

  /** Columns of the first line in proc_stat(5): user, nice, system, irq and softirq. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7};

  /** Idle and iowait. */
  private static final int[] IDLE_COLUMNS = {4, 5};

  private static final int STEAL_COLUMN = 8;
  private static final int TICKS_PER_SECOND = 100;

  /** The time constant: two core-minutes of demand. */
  private static final double SMOOTHING_TICKS = 120.0 * TICKS_PER_SECOND;

  private final Path statFile;
  private final int usableCoreCount;
  private long demandTicks;
  private long stealTicks;
  private volatile double stealFraction;

  /** The totals at the start of the current second. */
  private long windowStartTicks;

  private long windowStartIdleTicks;
  private volatile int idleCoreCount;

  CpuMeter(Path statFile, int usableCoreCount) {
    this.statFile = statFile;
    this.usableCoreCount = usableCoreCount;
  }

  /** Blocks. The first sample covers the time since boot. Without the file, the results stay 0. */
  void takeSample() throws IOException {
    if (!Files.isReadable(statFile)) {
      return;
    }
    List<String> lines = Files.readAllLines(statFile);
    List<String> columns = Splitter.on(' ').omitEmptyStrings().splitToList(lines.getFirst());
    long newStealTicks = Long.parseLong(columns.get(STEAL_COLUMN));
    long newDemandTicks = newStealTicks + sumColumns(columns, BUSY_COLUMNS);
    double addedTicks = (double) (newDemandTicks - demandTicks);
    if (addedTicks > 0) {
      double weight = demandTicks == 0 ? 1 : -Math.expm1(-addedTicks / SMOOTHING_TICKS);
      double previous = stealFraction;
      stealFraction = previous + weight * ((newStealTicks - stealTicks) / addedTicks - previous);
    }
    demandTicks = newDemandTicks;
    stealTicks = newStealTicks;
    updateIdleCoreCount(
        sumColumns(columns, IDLE_COLUMNS),
        (int) lines.stream().skip(1).filter(line -> line.startsWith("cpu")).count());
  }

  private static long sumColumns(List<String> columns, int[] indexes) {
    return IntStream.of(indexes).mapToObj(columns::get).mapToLong(Long::parseLong).sum();
  }

  private void updateIdleCoreCount(long idleTicks, int machineCoreCount) {
    long elapsedTicks = demandTicks + idleTicks - windowStartTicks;
    if (elapsedTicks > (long) TICKS_PER_SECOND * machineCoreCount) {
      long machineIdleCount = machineCoreCount * (idleTicks - windowStartIdleTicks) / elapsedTicks;
      // The idle cores may be those that an affinity or a quota excludes.
      idleCoreCount =
          (int) Math.max(0, machineIdleCount - Math.max(0, machineCoreCount - usableCoreCount));
      windowStartTicks += elapsedTicks;
      windowStartIdleTicks = idleTicks;
    }
  }

  /** Returns how many of the usable cores were certainly idle in the last second, on average. */
  int getIdleCoreCount() {
    return idleCoreCount;
  }

  int getStealPercent() {
    return Math.clamp(Math.round(100 * stealFraction), 0, 99);
  }
}
