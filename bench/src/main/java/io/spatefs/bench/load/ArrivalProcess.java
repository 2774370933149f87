package io.spatefs.bench.load;

import java.util.random.RandomGenerator;

/** The scheduled starts of a share of the load: a Poisson process with a varying rate. */
final class ArrivalProcess {
  /** The rate is treated as constant for this long. */
  private static final long STEP_NANOS = 10_000_000;

  private final LoadPlan plan;
  private final double share;
  private final RandomGenerator random;
  private final long endNanos;
  private long elapsedNanos;
  private double rate;

  ArrivalProcess(LoadPlan plan, double share, RandomGenerator random) {
    this.plan = plan;
    this.share = share;
    this.random = random;
    endNanos = plan.profile().getDurationNanos();
    elapsedNanos = -plan.warmup().toNanos();
    advance();
  }

  boolean hasEnded() {
    return elapsedNanos >= endNanos;
  }

  /** Returns the time of the current arrival, relative to the start of the measurement. */
  long getElapsedNanos() {
    return elapsedNanos;
  }

  /** Returns the rate of the whole load at the current arrival. */
  double getRate() {
    return rate;
  }

  void advance() {
    long gapNanos;
    do {
      rate = plan.getRate(elapsedNanos);
      gapNanos = Math.round(random.nextExponential() * 1e9 / (rate * share));
      // The process is memoryless, so a gap that exceeds the step can be drawn again from there.
      elapsedNanos += Math.min(gapNanos, STEP_NANOS);
    } while (gapNanos > STEP_NANOS && !hasEnded());
  }
}
