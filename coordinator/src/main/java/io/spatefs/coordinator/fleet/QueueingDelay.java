package io.spatefs.coordinator.fleet;

import io.spatefs.protocol.wire.Renewal;

/**
 * How long a request waits before one instance executes it. The scheduling delay is the wait in the
 * network stack, for a core, and for the event loop, which a renewal has too. The admission delay
 * is the wait behind other requests.
 */
public final class QueueingDelay {
  /** At 20 renewals a second, the time constant is half a second. */
  private static final double SMOOTHING = 0.1;

  /** A suspension or freeze must not dominate the average long after its end. */
  private static final long MAX_SAMPLE_MICROS = 500_000;

  /** A series of samples. */
  static final class Estimate {
    private long lastSampleMicros;
    private long currentMicros;
    private double smoothedMicros;

    private void addSample(long micros) {
      long sampleMicros = Math.min(MAX_SAMPLE_MICROS, micros);
      currentMicros = Math.min(sampleMicros, lastSampleMicros);
      lastSampleMicros = sampleMicros;
      smoothedMicros += SMOOTHING * (currentMicros - smoothedMicros);
    }

    /** Returns the smaller of the last two samples, so that a pause that has ended is omitted. */
    double getCurrentMicros() {
      return currentMicros;
    }

    double getSmoothedMicros() {
      return smoothedMicros;
    }
  }

  final Estimate scheduling = new Estimate();
  final Estimate admission = new Estimate();
  final Estimate total = new Estimate();
  private long roundTripMicros = Integer.MAX_VALUE;

  void addSample(Renewal renewal) {
    if (renewal.getDelayMicros() <= 0) {
      return;
    }
    // The minimum rises slowly, so that it follows a lasting change of the network.
    roundTripMicros = Math.min(roundTripMicros + 1, renewal.getDelayMicros());
    long schedulingMicros = renewal.getDelayMicros() - roundTripMicros;
    scheduling.addSample(schedulingMicros);
    admission.addSample(renewal.getAdmissionDelayMicros());
    total.addSample(schedulingMicros + renewal.getAdmissionDelayMicros());
  }

  public double getSmoothedMicros() {
    return total.getSmoothedMicros();
  }
}
