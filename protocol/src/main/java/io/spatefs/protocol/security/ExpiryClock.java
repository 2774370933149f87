package io.spatefs.protocol.security;

import java.util.function.LongSupplier;

/**
 * The wall clock by which this process expires tokens. A server that has learned the coordinators'
 * median uses that, so its own clock can neither extend a token nor refuse a valid one.
 */
public final class ExpiryClock {
  private static volatile LongSupplier millis = System::currentTimeMillis;

  private ExpiryClock() {}

  /** Continues from {@code wallClockMicros} by the monotonic clock. 0 means unknown. */
  public static void synchronize(long wallClockMicros) {
    long baseNanos = System.nanoTime();
    millis =
        () ->
            wallClockMicros == 0
                ? 0
                : wallClockMicros / 1_000 + (System.nanoTime() - baseNanos) / 1_000_000;
  }

  static long getMillis() throws ClockUnavailableException {
    long nowMillis = millis.getAsLong();
    if (nowMillis == 0) {
      throw new ClockUnavailableException();
    }
    return nowMillis;
  }
}
