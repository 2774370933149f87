package io.spatefs.client.core;

import io.spatefs.protocol.runtime.EventLoop;

/** Estimates server time from replies and elapsed time, so the local wall clock may be wrong. */
final class ServerClock {
  private static final long MAX_SAMPLE_AGE_MICROS = 60_000_000;

  /** Runs the estimate 0.1% slow, so that drift never moves it into the servers' future. */
  private static final long NANOS_PER_ESTIMATED_MICRO = 1_001;

  private final EventLoop loop;
  private long baseMicros;
  private long baseNanos;
  private long observedMicros;
  private long sampleWallClockMicros;

  ServerClock(EventLoop loop) {
    this.loop = loop;
    baseNanos = loop.getMonotonicNanos();
  }

  void addSample(long timestampMicros, long nowNanos) {
    if (timestampMicros == 0) {
      return;
    }
    observedMicros = Math.max(observedMicros, timestampMicros);
    // A sample that is far behind was delayed, or server time was reset. A query tells which.
    sampleWallClockMicros = isFarBehind(timestampMicros, nowNanos) ? 0 : loop.getWallClockMicros();
    if (timestampMicros > estimateMicros(nowNanos)) {
      baseMicros = timestampMicros;
      baseNanos = nowNanos;
    }
  }

  /** Adds a sample that is at most seconds old, so it may also move the estimate back. */
  void addFreshSample(long timestampMicros, long nowNanos) {
    if (timestampMicros != 0 && isFarBehind(timestampMicros, nowNanos)) {
      baseMicros = timestampMicros;
      baseNanos = nowNanos;
      observedMicros = timestampMicros;
    }
    addSample(timestampMicros, nowNanos);
  }

  private boolean isFarBehind(long timestampMicros, long nowNanos) {
    return estimateMicros(nowNanos) - timestampMicros > MAX_SAMPLE_AGE_MICROS;
  }

  long estimateMicros(long nowNanos) {
    return baseMicros + (nowNanos - baseNanos) / NANOS_PER_ESTIMATED_MICRO;
  }

  long getObservedMicros() {
    return observedMicros;
  }

  /** Uses the wall clock, because the monotonic clock stops while a machine is suspended. */
  boolean hasRecentSample() {
    return Math.abs(loop.getWallClockMicros() - sampleWallClockMicros) < MAX_SAMPLE_AGE_MICROS;
  }
}
