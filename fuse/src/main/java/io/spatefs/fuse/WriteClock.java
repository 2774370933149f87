package io.spatefs.fuse;

import java.util.function.LongSupplier;

/**
 * Timestamps writes in the service's time, without a request. Its times increase, and follow every
 * timestamp that a reply has shown.
 */
final class WriteClock {
  /** A larger lead over the service's time is a step of a clock, not an error of the estimate. */
  private static final long MAX_LEAD_MICROS = 1_000_000;

  private final LongSupplier wallClockMicros;
  private long offsetMicros = Long.MIN_VALUE;
  private long lastMicros;

  WriteClock(LongSupplier wallClockMicros) {
    this.wallClockMicros = wallClockMicros;
  }

  long getWallClockMicros() {
    return wallClockMicros.getAsLong();
  }

  /** The service read {@code timestampMicros} between the wall time {@code sentMicros} and now. */
  synchronized void observeReply(long sentMicros, long timestampMicros) {
    long nowMicros = getWallClockMicros();
    offsetMicros =
        Math.max(timestampMicros - nowMicros, Math.min(offsetMicros, timestampMicros - sentMicros));
    boolean stepped = lastMicros > nowMicros + offsetMicros + MAX_LEAD_MICROS;
    lastMicros = stepped ? timestampMicros : Math.max(lastMicros, timestampMicros);
  }

  /** Requires an earlier reply. */
  synchronized long issueMicros() {
    lastMicros = Math.max(lastMicros + 1, getWallClockMicros() + offsetMicros);
    return lastMicros;
  }
}
