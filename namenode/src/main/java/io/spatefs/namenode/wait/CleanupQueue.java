package io.spatefs.namenode.wait;

import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The requests of reclamation and collection, which are the lower part of the background class. An
 * idle loop gives them the whole share of that class. A busy loop gives them time in proportion to
 * its clients' mutations, which cause all their work.
 *
 * <p>Scans have a queue of their own. A user waits for them, so they get more of an idle loop, and
 * mutations earn them nothing.
 */
public final class CleanupQueue {
  private static final long SLICE_INTERVAL_NANOS = 2_500_000;

  /** The loop does not count as idle for this long per client request. */
  private static final long BUSY_NANOS_PER_REQUEST = 200_000;

  /** Requests arrive in batches, and the gaps between those are not idle time. */
  private static final long MAX_BUSY_NANOS = 100_000_000;

  /** About the time to reclaim the entry that a mutation may have created. */
  private static final long CREDIT_NANOS_PER_MUTATION = 5_000;

  /** Reads alone cannot reduce the share below the inverse of this. */
  private static final int MAX_TIME_FACTOR = 200;

  /** Below the utilization at which the fleet grows. */
  private static final int SCAN_TIME_FACTOR = 2;

  private final EventLoop loop;
  private final boolean forScans;
  private final int idleTimeFactor;
  private final LoopScheduler scheduler;
  private final Deque<Runnable> resumedRequests = new ArrayDeque<>();
  private final FairQueue<Runnable> newRequests = new FairQueue<>();
  private boolean sliceScheduled;
  private long creditNanos;
  private long lastCreditNanos;
  private long busyNanos;
  private long mutationCount;

  CleanupQueue(EventLoop loop, LoopScheduler scheduler, boolean forScans) {
    this.forScans = forScans;
    idleTimeFactor = forScans ? SCAN_TIME_FACTOR : LoopScheduler.BACKGROUND_TIME_FACTOR;
    this.loop = loop;
    this.scheduler = scheduler;
    lastCreditNanos = loop.getMonotonicNanos();
  }

  public void recordClientRequest(boolean mutation) {
    busyNanos += BUSY_NANOS_PER_REQUEST;
    mutationCount += mutation && !forScans ? 1 : 0;
  }

  /**
   * Queues {@code request} in turn with each other {@code kind}, if it fits in {@code capacity}.
   */
  public boolean offerRequest(int kind, Runnable request, int capacity) {
    boolean queued = newRequests.offer(this, kind, kind, request, capacity);
    scheduleSlice();
    return queued;
  }

  public void submitResumed(Runnable request) {
    resumedRequests.add(request);
    scheduleSlice();
  }

  private boolean hasRequests() {
    return !resumedRequests.isEmpty() || newRequests.size() > 0;
  }

  private void scheduleSlice() {
    if (!sliceScheduled && hasRequests()) {
      sliceScheduled = true;
      updateCredit();
      long delayNanos = creditNanos > 0 ? 1 : SLICE_INTERVAL_NANOS;
      loop.schedule(
          Duration.ofNanos(
              Math.max(delayNanos, forScans ? 0 : scheduler.getBackgroundDelayNanos())),
          this::runSlice);
    }
  }

  private void runSlice() {
    updateCredit();
    long startNanos = loop.getMonotonicNanos();
    long endNanos = startNanos + creditNanos;
    while (creditNanos > 0 && hasRequests()) {
      (resumedRequests.isEmpty() ? newRequests.remove() : resumedRequests.removeFirst()).run();
      // A pause of this process is no debt.
      creditNanos = Math.max(-SLICE_INTERVAL_NANOS, endNanos - loop.getMonotonicNanos());
    }
    if (!forScans) {
      scheduler.chargeBackground(startNanos);
    }
    sliceScheduled = false;
    scheduleSlice();
  }

  private void updateCredit() {
    long elapsedNanos = loop.getMonotonicNanos() - lastCreditNanos;
    long idleNanos = elapsedNanos - busyNanos;
    long earnedNanos =
        Math.max(idleNanos / idleTimeFactor, elapsedNanos / MAX_TIME_FACTOR)
            + mutationCount * CREDIT_NANOS_PER_MUTATION;
    creditNanos = Math.min(creditNanos + earnedNanos, SLICE_INTERVAL_NANOS / idleTimeFactor);
    lastCreditNanos += elapsedNanos;
    busyNanos = Math.clamp(-idleNanos, 0, MAX_BUSY_NANOS);
    mutationCount = 0;
  }
}
