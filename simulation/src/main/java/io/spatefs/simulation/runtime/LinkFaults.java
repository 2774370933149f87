package io.spatefs.simulation.runtime;

/**
 * What happens to each message on a link.
 *
 * @param latencyNanos the mean one-way delay of a message that meets no fault
 */
public record LinkFaults(
    long latencyNanos,
    double stallProbability,
    double lossProbability,
    double duplicateProbability) {

  public static LinkFaults createReliable(long latencyNanos) {
    return new LinkFaults(latencyNanos, 0, 0, 0);
  }

  long drawDelayNanos(Scheduler scheduler) {
    return scheduler.drawBoolean(stallProbability)
        ? scheduler.drawNanos(2 * Scheduler.MILLISECOND, Scheduler.SECOND)
        : scheduler.getRandom().nextLong(latencyNanos / 4, 7 * latencyNanos / 4);
  }
}
