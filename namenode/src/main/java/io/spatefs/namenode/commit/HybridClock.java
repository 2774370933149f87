package io.spatefs.namenode.commit;

import java.util.function.LongSupplier;

/** A hybrid logical clock in microseconds, over fleet time. */
public final class HybridClock {
  /** Covers the delay with which fleet time spreads, and is all that a client can add. */
  private static final long MAX_CLIENT_LEAD_MICROS = 50_000;

  private final LongSupplier fleetTimeMicros;
  private long lastMicros;
  private int timeEpoch;

  public HybridClock(LongSupplier fleetTimeMicros) {
    this.fleetTimeMicros = fleetTimeMicros;
  }

  /** Returns a time that is not earlier than any that was issued or observed. */
  public long readMicros() {
    observePeer(fleetTimeMicros.getAsLong());
    return lastMicros;
  }

  /** Like {@link #readMicros}, but reads no clock, and so may lag by any amount. */
  public long getLastMicros() {
    return lastMicros;
  }

  /** Returns a time that is later than any that was issued or observed. */
  public long issueMicros() {
    lastMicros++;
    return readMicros();
  }

  /** Returns how often a repair has moved fleet time back, or 0 if that is not known yet. */
  public int getTimeEpoch() {
    return timeEpoch;
  }

  public void observeTimeEpoch(int epoch) {
    timeEpoch = Math.max(timeEpoch, epoch);
  }

  public void observePeer(long micros) {
    lastMicros = Math.max(lastMicros, micros);
  }

  public void observeClient(long micros) {
    if (micros > lastMicros) {
      observePeer(Math.min(micros, fleetTimeMicros.getAsLong() + MAX_CLIENT_LEAD_MICROS));
    }
  }
}
