package io.spatefs.protocol.runtime;

/** Converts a duration that one machine's clock measured into a bound for another machine's. */
public final class Drift {
  /** Covers the difference between the rates of any two machines' clocks. */
  private static final int MARGIN_PERCENT = 5;

  private Drift() {}

  public static long getLowerBound(long duration) {
    return duration * (100 - MARGIN_PERCENT) / 100;
  }

  /** Returns a lower bound of a clock that read {@code micros}, which is 0 if unknown. */
  public static long advanceLowerBound(long micros, long elapsedNanos) {
    return micros == 0 ? 0 : micros + getLowerBound(elapsedNanos / 1_000);
  }
}
