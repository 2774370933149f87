package io.spatefs.protocol.runtime;

/**
 * A lower bound of fleet time that never goes back. It advances from the highest sample at half the
 * rate of the monotonic clock, so processes that exchange their values accumulate no lead.
 */
public final class LowerBoundClock {
  /** The longest lease. Bounds the effect of a jump of the monotonic clock. */
  private static final long MAX_ADVANCE_MICROS = 2_000_000;

  private final EventLoop loop;
  private long sampleMicros;
  private long sampleNanos;

  public LowerBoundClock(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns 0 before the first sample. */
  public long getMicros() {
    long advanceMicros = (loop.getMonotonicNanos() - sampleNanos) / 2_000;
    return sampleMicros == 0
        ? 0
        : sampleMicros + Math.max(0, Math.min(advanceMicros, MAX_ADVANCE_MICROS));
  }

  /** Records that fleet time is at least {@code micros}. */
  public void addSample(long micros) {
    if (micros > getMicros()) {
      sampleMicros = micros;
      sampleNanos = loop.getMonotonicNanos();
    }
  }
}
