package io.spatefs.namenode.load;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.IntSummaryStatistics;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Times each periodic renewal from when it was due to its first grant. Unlike a request's latency
 * inside the process, this includes the waits in the network stack and for a core.
 */
public final class RenewalTimer {
  /** Bounds the memory while no coordinator answers. */
  private static final int MAX_PENDING_COUNT = 64;

  private record PendingRenewal(long sequence, long dueNanos) {}

  private final Queue<PendingRenewal> pending = new ArrayDeque<>();
  private OptionalLong nextDueNanos = OptionalLong.empty();
  private IntSummaryStatistics delayMicros = new IntSummaryStatistics();
  private int sampleMicros;

  /** Records a periodic renewal, after which the next one is due in {@code interval}. */
  public void recordRenewal(long sequence, long nowNanos, Duration interval) {
    if (pending.size() < MAX_PENDING_COUNT) {
      pending.add(new PendingRenewal(sequence, nextDueNanos.orElse(nowNanos)));
    }
    nextDueNanos = OptionalLong.of(nowNanos + interval.toNanos());
  }

  /** Records a grant, which also answers the renewals before {@code sequence}. */
  public void recordGrant(long sequence, long nowNanos) {
    while (!pending.isEmpty() && pending.element().sequence <= sequence) {
      int micros = Math.clamp((nowNanos - pending.remove().dueNanos) / 1_000, 1, Integer.MAX_VALUE);
      delayMicros.accept(micros);
      sampleMicros = Math.max(sampleMicros, micros);
    }
  }

  /** Returns the longest delay since the previous call, or 0 if there was no grant. */
  public int takeSampleMicros() {
    int micros = sampleMicros;
    sampleMicros = 0;
    return micros;
  }

  /** Returns the mean delay since the previous call, or 0 if there was no grant. */
  public int takeMeanMicros() {
    int micros = (int) delayMicros.getAverage();
    delayMicros = new IntSummaryStatistics();
    return micros;
  }
}
