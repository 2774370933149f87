package io.spatefs.bench.load;

import java.util.Locale;

/**
 * The operations that completed in one second of a run.
 *
 * @param second the number of seconds since the start, from 1
 * @param instanceCount 0 if unknown
 */
public record Progress(
    int second, long completedCount, int instanceCount, double readP99Ms, double writeP99Ms) {
  public String formatLine() {
    return String.format(
        Locale.ROOT,
        "%5d s %,10d ops/s %5d instances   p99 read %8.2f ms, write %8.2f ms",
        second,
        completedCount,
        instanceCount,
        readP99Ms,
        writeP99Ms);
  }
}
