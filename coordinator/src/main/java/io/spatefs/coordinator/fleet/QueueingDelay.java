package io.spatefs.coordinator.fleet;

import io.spatefs.protocol.wire.Renewal;

/**
 * How long a request waits before one instance executes it. A renewal waits wherever a request does
 * before its admission: in the network stack, for a core, and for the event loop. Its delay beyond
 * the network's round trip is therefore added to the wait in the admission queue.
 */
public final class QueueingDelay {
  /** At 20 renewals a second, the time constant is half a second. */
  private static final double SMOOTHING = 0.1;

  /** A suspension or freeze must not dominate the average long after its end. */
  private static final long MAX_SAMPLE_MICROS = 500_000;

  private long roundTripMicros = Integer.MAX_VALUE;
  private long lastSampleMicros;
  private long currentMicros;
  private double smoothedMicros;

  void addSample(Renewal renewal) {
    if (renewal.getDelayMicros() <= 0) {
      return;
    }
    // The minimum rises slowly, so that it follows a lasting change of the network.
    roundTripMicros = Math.min(roundTripMicros + 1, renewal.getDelayMicros());
    long sampleMicros =
        Math.min(
            MAX_SAMPLE_MICROS,
            renewal.getDelayMicros() - roundTripMicros + renewal.getAdmissionDelayMicros());
    currentMicros = Math.min(sampleMicros, lastSampleMicros);
    lastSampleMicros = sampleMicros;
    smoothedMicros += SMOOTHING * (currentMicros - smoothedMicros);
  }

  /** Returns the smaller of the last two samples, so that a pause that has ended does not count. */
  double getCurrentMicros() {
    return currentMicros;
  }

  public double getSmoothedMicros() {
    return smoothedMicros;
  }
}
