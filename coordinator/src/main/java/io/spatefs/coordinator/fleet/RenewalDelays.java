package io.spatefs.coordinator.fleet;

import java.util.Arrays;

/**
 * The recent renewal delays of one instance. A renewal waits wherever a request waits before its
 * admission: in the network stack, for a core, and for the event loop.
 */
final class RenewalDelays {
  private static final int WINDOW_SAMPLE_COUNT = 10;

  /** One pause delays two renewals: the one in flight, and the one that becomes due. */
  private static final int TRIMMED_SAMPLE_COUNT = 2;

  private final long[] excessMicros = new long[WINDOW_SAMPLE_COUNT];
  private int nextIndex;
  private long roundTripMicros = Integer.MAX_VALUE;
  private double queueingMicros;

  void addSample(long delayMicros) {
    // The minimum rises slowly, so that it follows a lasting change of the network.
    roundTripMicros = Math.min(roundTripMicros + 1, delayMicros);
    excessMicros[nextIndex] = delayMicros - roundTripMicros;
    nextIndex = (nextIndex + 1) % WINDOW_SAMPLE_COUNT;
    queueingMicros =
        Arrays.stream(excessMicros)
            .sorted()
            .limit(WINDOW_SAMPLE_COUNT - TRIMMED_SAMPLE_COUNT)
            .average()
            .orElseThrow();
  }

  /** Returns the trimmed mean of the delays beyond the network's round trip. */
  double getQueueingMicros() {
    return queueingMicros;
  }
}
