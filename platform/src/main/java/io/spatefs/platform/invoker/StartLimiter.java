package io.spatefs.platform.invoker;

import java.time.Duration;
import java.util.function.DoubleSupplier;

/** Decides when the next JVM may start, so that starts do not starve the running instances. */
final class StartLimiter {
  /** A starting JVM saturates a core. */
  private static final int CORES_PER_CONCURRENT_START = 3;

  private static final double SATURATED_CPU_LOAD = 0.8;
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long SATURATED_START_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final int coreCount;
  private final DoubleSupplier cpuLoad;
  private long sampleNanos;
  private long lastStartNanos;
  private int startsSinceSample;
  private double sampledLoad;

  /** {@code cpuLoad} returns the machine's utilization since its previous call. */
  StartLimiter(int coreCount, DoubleSupplier cpuLoad, long nowNanos) {
    this.coreCount = coreCount;
    this.cpuLoad = cpuLoad;
    sampleNanos = nowNanos;
    lastStartNanos = nowNanos;
  }

  /** Returns whether a JVM may start now, and if so counts it as started. */
  boolean tryStart(int runningCount, int startingCount, long nowNanos) {
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos = nowNanos;
      sampledLoad = cpuLoad.getAsDouble();
      startsSinceSample = 0;
    }
    // An instance compiles for seconds after its start, which only the machine's load shows.
    boolean saturated =
        runningCount >= coreCount
            && sampledLoad + (double) startsSinceSample * CORES_PER_CONCURRENT_START / coreCount
                > SATURATED_CPU_LOAD;
    if (startingCount >= Math.max(1, coreCount / CORES_PER_CONCURRENT_START)
        || (saturated && nowNanos - lastStartNanos < SATURATED_START_INTERVAL_NANOS)) {
      return false;
    }
    lastStartNanos = nowNanos;
    startsSinceSample++;
    return true;
  }
}
