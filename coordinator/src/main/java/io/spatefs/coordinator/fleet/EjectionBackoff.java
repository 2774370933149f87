package io.spatefs.coordinator.fleet;

import io.spatefs.coordinator.RunningClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The memory of past ejections. Each one raises the evidence that the next one needs, which ends a
 * cascade whatever its cause, and lengthens the next probation on its host.
 */
final class EjectionBackoff {
  /** The tolerance doubles once this fraction of the load has moved, or one instance's share. */
  private static final double DOUBLING_LOAD_FRACTION = 0.05;

  private static final Duration TOLERANCE_HALF_LIFE = Duration.ofSeconds(20);

  /** At 64 times the smallest threshold, no delay sample counts. */
  private static final double MAX_TOLERANCE_EXPONENT = 6;

  private static final Duration FIRST_PROBATION = Duration.ofSeconds(5);
  private static final int MAX_DOUBLING_COUNT = 3;

  /** A slow host looks healthy while it is idle, so it is avoided for longer than a probation. */
  private static final int HOST_AVOIDANCE_FACTOR = 12;

  private static final Duration RETENTION = Duration.ofMinutes(15);

  private record Ejection(long startNanos, int doublingCount) {
    Duration getProbation() {
      return FIRST_PROBATION.multipliedBy(1L << doublingCount);
    }
  }

  private final RunningClock clock;
  private final Map<String, Ejection> lastEjectionsByHost = new HashMap<>();
  private double toleranceExponent;
  private long toleranceChangeNanos;

  EjectionBackoff(RunningClock clock) {
    this.clock = clock;
  }

  /** Returns the factor, at least 1, on the delay and the lapses allowed at {@code timeNanos}. */
  double getTolerance(long timeNanos) {
    return StrictMath.pow(2, getToleranceExponent(timeNanos));
  }

  private double getToleranceExponent(long timeNanos) {
    double halfLifeCount =
        (double) Math.max(0, timeNanos - toleranceChangeNanos) / TOLERANCE_HALF_LIFE.toNanos();
    return Math.max(0, toleranceExponent - halfLifeCount);
  }

  /** Records that an ejection moved {@code share} times the mean load of {@code memberCount}. */
  void raiseTolerance(double share, int memberCount) {
    double doublingCount = share / Math.max(1, DOUBLING_LOAD_FRACTION * memberCount);
    toleranceExponent =
        Math.min(MAX_TOLERANCE_EXPONENT, getToleranceExponent(clock.getNanos()) + doublingCount);
    toleranceChangeNanos = clock.getNanos();
  }

  /** Records an ejection on {@code host}, and returns the duration of its probation. */
  Duration advanceProbation(String host) {
    lastEjectionsByHost.values().removeIf(old -> clock.hasElapsed(old.startNanos, RETENTION));
    // Ejections within one probation have one cause, and count once.
    return lastEjectionsByHost
        .merge(
            host,
            new Ejection(clock.getNanos(), 0),
            (last, next) ->
                clock.hasElapsed(last.startNanos, last.getProbation())
                    ? new Ejection(
                        next.startNanos, Math.min(last.doublingCount + 1, MAX_DOUBLING_COUNT))
                    : last)
        .getProbation();
  }

  Set<String> listAvoidedHosts() {
    return lastEjectionsByHost.entrySet().stream()
        .filter(
            entry ->
                !clock.hasElapsed(
                    entry.getValue().startNanos,
                    entry.getValue().getProbation().multipliedBy(HOST_AVOIDANCE_FACTOR)))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
