package io.spatefs.coordinator;

import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;

/**
 * Monotonic time that excludes pauses of this process. Silence is measured with it, so that a
 * coordinator that was paused does not take every instance for dead.
 */
public final class RunningClock {
  private final EventLoop loop;
  private final long maxStepNanos;
  private long lastTickNanos;
  private long runningNanos;

  /** {@link #advance} must be called once per {@code tickInterval}. */
  public RunningClock(EventLoop loop, Duration tickInterval) {
    this.loop = loop;
    maxStepNanos = 2 * tickInterval.toNanos();
    lastTickNanos = loop.getMonotonicNanos();
  }

  public long getNanos() {
    return runningNanos + Math.min(loop.getMonotonicNanos() - lastTickNanos, maxStepNanos);
  }

  /** Returns whether {@code duration} has passed since this clock read {@code startNanos}. */
  public boolean hasElapsed(long startNanos, Duration duration) {
    return getNanos() - startNanos >= duration.toNanos();
  }

  /** Returns the real time since the previous call. */
  public Duration advance() {
    long elapsedNanos = loop.getMonotonicNanos() - lastTickNanos;
    runningNanos += Math.min(elapsedNanos, maxStepNanos);
    lastTickNanos += elapsedNanos;
    return Duration.ofNanos(elapsedNanos);
  }
}
