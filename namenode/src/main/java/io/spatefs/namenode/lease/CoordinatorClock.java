package io.spatefs.namenode.lease;

import org.jspecify.annotations.Nullable;

/**
 * What a namenode knows about one coordinator's clock. A coordinator starts its clock at a random
 * value, so values that are far apart come from different processes and cannot be compared. The
 * value 0 means unknown.
 */
final class CoordinatorClock {
  /** About 71 minutes. */
  private static final long MAX_COMPARABLE_MICROS = 1L << 32;

  /** The latest grant: its renewal, the clock's value in it, and the local time of its arrival. */
  private record Sample(SentRenewal renewal, long micros, long arrivalNanos, long leaseNanos) {}

  private @Nullable Sample sample;

  /** The lease is valid at least until the clock has this value. */
  private long expiryMicros;

  /** An upper bound of the clock's value when any consumed message was sent. */
  private long horizonMicros;

  void recordGrant(SentRenewal renewal, long micros, long arrivalNanos, long leaseNanos) {
    if (sample == null || renewal.sequence() > sample.renewal.sequence()) {
      sample = new Sample(renewal, micros, arrivalNanos, leaseNanos);
    }
  }

  /** Returns a lower bound of the clock's value, or 0 without a recent grant. */
  long getLowerBoundMicros(long nowNanos) {
    return sample == null || nowNanos - sample.arrivalNanos > sample.leaseNanos
        ? 0
        : sample.micros + Drift.getLowerBound(nowNanos - sample.arrivalNanos) / 1_000;
  }

  /**
   * Returns an upper bound of the clock's value at the local time {@code boundNanos}, or 0 if the
   * coordinator has granted neither renewal {@code confirmedSequence} nor a later one.
   */
  long getUpperBoundMicros(long boundNanos, long confirmedSequence) {
    if (sample == null || sample.renewal.sequence() < confirmedSequence) {
      return 0;
    }
    long elapsedNanos = Math.max(0, boundNanos - sample.renewal.monotonicNanos());
    return sample.micros + Drift.getUpperBound(elapsedNanos) / 1_000;
  }

  /** The lease lasts for {@code validNanos} from when the clock was at least {@code micros}. */
  void setExpiry(long micros, long validNanos) {
    expiryMicros = micros == 0 ? 0 : micros + Drift.getLowerBound(validNanos) / 1_000;
  }

  boolean hasExpiry() {
    return expiryMicros != 0;
  }

  boolean isBeforeExpiry(long micros) {
    return micros < expiryMicros && isComparable(micros, expiryMicros);
  }

  long getHorizonMicros() {
    return horizonMicros;
  }

  /** Returns whether {@code micros} and the horizon come from different processes. */
  boolean conflictsWithHorizon(long micros) {
    return micros != 0 && horizonMicros != 0 && !isComparable(micros, horizonMicros);
  }

  void advanceHorizon(long micros) {
    horizonMicros = Math.max(horizonMicros, micros);
  }

  void clearHorizon() {
    horizonMicros = 0;
  }

  private static boolean isComparable(long firstMicros, long secondMicros) {
    return Math.abs(firstMicros - secondMicros) < MAX_COMPARABLE_MICROS;
  }
}
