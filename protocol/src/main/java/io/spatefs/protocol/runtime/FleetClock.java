package io.spatefs.protocol.runtime;

/**
 * A coordinator's estimate of fleet time: the best recent sample, advanced by the monotonic clock.
 * It never reads the local wall clock. Samples expire, so the error of a fast monotonic clock does
 * not accumulate.
 */
public final class FleetClock {
  /** A clock that differs from the coordinators' median by more than this is reported. */
  public static final long MAX_OFFSET_MICROS = 5_000_000;

  /** The least delayed sample of the current and the previous window counts. */
  private static final long WINDOW_NANOS = 1_000_000_000;

  /** One window and the longest lease, so the estimate advances while a lease is valid. */
  private static final long MAX_WINDOW_AGE_NANOS = 3 * WINDOW_NANOS;

  private final EventLoop loop;
  private long maxSampleMicros;
  private long windowStartNanos;

  /** The estimate at {@link #windowStartNanos}, by the samples of each window. */
  private long currentBaseMicros;

  private long previousBaseMicros;

  public FleetClock(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns 0 before the first sample, and stands still when samples have stopped. */
  public long getMicros() {
    long ageNanos = loop.getMonotonicNanos() - windowStartNanos;
    if (maxSampleMicros == 0 || ageNanos >= MAX_WINDOW_AGE_NANOS) {
      return maxSampleMicros;
    }
    return Math.max(
        maxSampleMicros, Math.max(currentBaseMicros, previousBaseMicros) + ageNanos / 1_000);
  }

  /** Records that fleet time is at least {@code micros}. */
  public void addSample(long micros) {
    long nowNanos = loop.getMonotonicNanos();
    long ageNanos = nowNanos - windowStartNanos;
    if (maxSampleMicros == 0 || ageNanos < 0 || ageNanos >= WINDOW_NANOS) {
      boolean adjacent = maxSampleMicros != 0 && ageNanos >= 0 && ageNanos < 2 * WINDOW_NANOS;
      previousBaseMicros = adjacent ? currentBaseMicros + ageNanos / 1_000 : 0;
      currentBaseMicros = micros;
      windowStartNanos = nowNanos;
    } else {
      currentBaseMicros = Math.max(currentBaseMicros, micros - ageNanos / 1_000);
    }
    maxSampleMicros = Math.max(maxSampleMicros, micros);
  }
}
