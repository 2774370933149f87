package io.spatefs.namenode.lease;

import io.spatefs.protocol.runtime.EventLoop;

/**
 * Measures up to {@link io.spatefs.protocol.CacheLeases#WAIT_MICROS} by a majority of the
 * coordinators' monotonic clocks. It never overstates a duration, whatever this instance's clocks
 * do (M2).
 */
public interface QuorumClock {
  /** Returns the clock id that all coordinators have reported last, or 0 if they differ. */
  default long getClockId() {
    return 0;
  }

  /** Returns a mark of the present. Marks never decrease. */
  long createMark();

  /** Returns true only if {@code micros} have passed since {@code mark} was created. */
  boolean hasElapsed(long mark, long micros);

  /**
   * Runs {@code callback} once {@link #hasElapsed} has been true, and never inline. A timeout costs
   * a renewal at its end, unless it is cancelled.
   */
  EventLoop.Timer awaitElapsed(long mark, long micros, Runnable callback);
}
