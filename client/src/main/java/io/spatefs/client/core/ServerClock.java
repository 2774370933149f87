package io.spatefs.client.core;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.FleetClock;
import io.spatefs.protocol.wire.ClientReply;

/** Estimates server time from replies and elapsed time, so the local wall clock may be wrong. */
final class ServerClock {
  private static final long MAX_SAMPLE_AGE_MICROS = 60_000_000;

  /** Runs the estimate 0.1% slow, so that drift never moves it into the servers' future. */
  private static final long NANOS_PER_ESTIMATED_MICRO = 1_001;

  private final EventLoop loop;
  private int timeEpoch;
  private long baseMicros;
  private long baseNanos;
  private long observedMicros;
  private boolean sampleValid;
  private long sampleNanos;
  private long sampleWallClockMicros;
  private long localOffsetMicros;

  ServerClock(EventLoop loop) {
    this.loop = loop;
    baseNanos = loop.getMonotonicNanos();
  }

  void addSample(ClientReply reply, long nowNanos) {
    long timestampMicros = reply.getTimestampMicros();
    if (timestampMicros == 0 || reply.getTimeEpoch() < timeEpoch) {
      return;
    }
    if (reply.getTimeEpoch() > timeEpoch) {
      resetEstimate(reply, nowNanos);
    }
    observedMicros = Math.max(observedMicros, timestampMicros);
    // A sample that is far behind was delayed, or server time was reset. A query tells which.
    sampleValid = !isFarBehind(timestampMicros, nowNanos);
    sampleNanos = nowNanos;
    sampleWallClockMicros = loop.getWallClockMicros();
    if (timestampMicros > estimateMicros(nowNanos)) {
      baseMicros = timestampMicros;
      baseNanos = nowNanos;
    }
    localOffsetMicros = sampleWallClockMicros - estimateMicros(nowNanos);
  }

  /** Adds a sample that is at most seconds old, so it may also move the estimate back. */
  void addFreshSample(ClientReply reply, long nowNanos) {
    if (reply.getTimeEpoch() != timeEpoch || isFarBehind(reply.getTimestampMicros(), nowNanos)) {
      resetEstimate(reply, nowNanos);
    }
    addSample(reply, nowNanos);
  }

  void resetEstimate(ClientReply reply, long nowNanos) {
    timeEpoch = reply.getTimeEpoch();
    baseMicros = reply.getTimestampMicros();
    baseNanos = nowNanos;
    observedMicros = baseMicros;
  }

  private boolean isFarBehind(long timestampMicros, long nowNanos) {
    return estimateMicros(nowNanos) - timestampMicros > MAX_SAMPLE_AGE_MICROS;
  }

  long estimateMicros(long nowNanos) {
    return baseMicros + (nowNanos - baseNanos) / NANOS_PER_ESTIMATED_MICRO;
  }

  int getTimeEpoch() {
    return timeEpoch;
  }

  long getObservedMicros() {
    return observedMicros;
  }

  /** Returns how far the local wall clock is ahead of server time, or 0 if it is close. */
  long getOutlyingOffsetSeconds() {
    return sampleValid && Math.abs(localOffsetMicros) > FleetClock.MAX_OFFSET_MICROS
        ? Math.round(localOffsetMicros / 1e6)
        : 0;
  }

  /** Also uses the wall clock, because the monotonic clock stops while a machine is suspended. */
  boolean hasRecentSample(long nowNanos) {
    return sampleValid
        && (nowNanos - sampleNanos) / 1_000 < MAX_SAMPLE_AGE_MICROS
        && Math.abs(loop.getWallClockMicros() - sampleWallClockMicros) < MAX_SAMPLE_AGE_MICROS;
  }
}
