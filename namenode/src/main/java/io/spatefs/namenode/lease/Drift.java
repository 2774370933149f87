package io.spatefs.namenode.lease;

/** Converts a duration that one machine's clock measured into bounds for another machine's. */
final class Drift {
  /** Covers the difference between the rates of any two machines' clocks. */
  private static final int MARGIN_PERCENT = 5;

  private Drift() {}

  static long getLowerBound(long duration) {
    return duration * (100 - MARGIN_PERCENT) / 100;
  }

  static long getUpperBound(long duration) {
    return duration * (100 + MARGIN_PERCENT) / 100;
  }
}
