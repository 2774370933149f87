package io.spatefs.protocol.transport;

import java.lang.management.ManagementFactory;

/** A moving average of the fraction of the time for which the calling thread runs. */
final class ThreadUtilization {
  private static final long SAMPLE_INTERVAL_NANOS = 20_000_000;
  private static final double AVERAGING_NANOS = 100_000_000;

  /** Spares a short command the loading of the management classes. */
  private static final int UNSAMPLED_CALL_COUNT = 1_000;

  private long callCount;
  private long sampleNanos = System.nanoTime();
  private long sampleCpuNanos;
  private double average;

  double updateAverage(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (++callCount > UNSAMPLED_CALL_COUNT && elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      double sample = Math.min(1, (double) (cpuNanos - sampleCpuNanos) / elapsedNanos);
      average += (sample - average) * Math.min(1, elapsedNanos / AVERAGING_NANOS);
      sampleNanos = nowNanos;
      sampleCpuNanos = cpuNanos;
    }
    return average;
  }
}
