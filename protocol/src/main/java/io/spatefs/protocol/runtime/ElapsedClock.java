package io.spatefs.protocol.runtime;

/**
 * A clock that advances by whichever of the loop's two clocks has advanced more, so it counts a
 * suspension that stops only the monotonic one. Only differences between its values have a meaning.
 */
public final class ElapsedClock {
  /** The two clocks are not read at one instant, and the error must not accumulate. */
  private static final long READ_TOLERANCE_MICROS = 1_000;

  private final EventLoop loop;
  private long offsetMicros;

  /** The wall clock minus the monotonic clock. */
  private long skewMicros;

  /** {@code initialMicros} is the clock's value now. */
  public ElapsedClock(EventLoop loop, long initialMicros) {
    this.loop = loop;
    long wallClockMicros = loop.getWallClockMicros();
    long monotonicMicros = loop.getMonotonicNanos() / 1_000;
    offsetMicros = initialMicros - monotonicMicros;
    skewMicros = wallClockMicros - monotonicMicros;
  }

  public long getMicros() {
    long monotonicMicros = loop.getMonotonicNanos() / 1_000;
    long skewChangeMicros = loop.getWallClockMicros() - monotonicMicros - skewMicros;
    if (Math.abs(skewChangeMicros) > READ_TOLERANCE_MICROS) {
      skewMicros += skewChangeMicros;
      offsetMicros += Math.max(0, skewChangeMicros);
    }
    return monotonicMicros + offsetMicros;
  }
}
