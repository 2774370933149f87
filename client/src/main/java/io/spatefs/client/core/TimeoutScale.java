package io.spatefs.client.core;

/**
 * Lengthens a light session's timeouts while its operations are slow. With fixed timeouts every
 * session of a congested fleet pings, resends and reconnects, which sustains the congestion.
 */
final class TimeoutScale {
  private static final double MAX_FACTOR = 12;
  private static final double INCREASE = 2;

  /** With {@link #INCREASE}, lets about one operation in fifteen outlast the ping delay. */
  private static final double DECREASE = 0.95;

  private static final long MAX_SAMPLE_AGE_NANOS = 1_000_000_000;

  private double factor = 1;
  private long sampleNanos;
  private long increaseNanos;

  /** Returns the factor for the timeouts of an operation that began at {@code startNanos}. */
  double getFactor(long startNanos) {
    // One slow operation is a failover, not congestion, so the first increase has no effect.
    return Math.max(1, getRecentFactor(startNanos) / INCREASE);
  }

  void recordLatency(long startNanos, long endNanos, long pingDelayNanos) {
    boolean slow = endNanos - startNanos > getFactor(startNanos) * pingDelayNanos;
    if (slow) {
      if (factor > 1 && startNanos - increaseNanos < 0) {
        // One failover stalls all operations in flight, so they count as one.
        return;
      }
      increaseNanos = endNanos;
    }
    double updated = getRecentFactor(startNanos) * (slow ? INCREASE : DECREASE);
    factor = Math.max(1, Math.min(INCREASE * MAX_FACTOR, updated));
    sampleNanos = endNanos;
  }

  private double getRecentFactor(long startNanos) {
    return startNanos - sampleNanos > MAX_SAMPLE_AGE_NANOS ? 1 : factor;
  }
}
