package io.spatefs.protocol.runtime;

/** The fastest wall clock that a process has heard of, advanced by its own monotonic clock. */
public final class FleetClock {
  private final EventLoop loop;
  private long baseMicros;
  private long baseNanos;

  public FleetClock(EventLoop loop) {
    this.loop = loop;
    baseMicros = loop.getWallClockMicros();
    baseNanos = loop.getMonotonicNanos();
  }

  public long getMicros() {
    long elapsedMicros = (loop.getMonotonicNanos() - baseNanos) / 1_000;
    return Math.max(baseMicros + elapsedMicros, loop.getWallClockMicros());
  }

  /** Advances this clock to {@code micros}, a value of another process's, if that is later. */
  public void advanceTo(long micros) {
    if (micros > getMicros()) {
      baseMicros = micros;
      baseNanos = loop.getMonotonicNanos();
    }
  }
}
