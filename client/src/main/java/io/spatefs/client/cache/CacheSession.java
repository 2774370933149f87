package io.spatefs.client.cache;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.CacheRenewal;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cache's lease with one instance. Only {@link #useLease} may be called off the loop. */
final class CacheSession {
  /** Keeps a renewal below the frame limit. */
  private static final int MAX_LISTED_SEQUENCE_COUNT = 4_096;

  private static final long MIN_RENEWAL_INTERVAL_NANOS = 100_000_000;

  final long id;
  final Connection connection;

  /** The invalidations whose exports are still being dropped. */
  final NavigableSet<Long> pendingSequences = new TreeSet<>();

  /** The last invalidation that was applied to the copies. */
  long appliedSequence;

  /** Completes at the first reply after the latest renewal was sent. */
  CompletableFuture<Boolean> renewalReply = new CompletableFuture<>();

  /** When the latest renewal was sent, unless a reply has arrived since. */
  @Nullable ClockReading unansweredRenewalTime;

  boolean acknowledgementScheduled;
  boolean ended;
  private final Consumer<CacheSession> renewer;
  private final AtomicReference<@Nullable ClockReading> lastRenewal = new AtomicReference<>();
  private volatile @Nullable Lease lease;

  private record Lease(ClockReading start, long durationNanos) {
    long getRemainingNanos(ClockReading now) {
      return Math.max(0, durationNanos - now.getElapsedNanos(start));
    }
  }

  /** Any thread may call {@code renewer}. */
  CacheSession(
      long id, Connection connection, long appliedSequence, Consumer<CacheSession> renewer) {
    this.id = id;
    this.connection = connection;
    this.appliedSequence = appliedSequence;
    this.renewer = renewer;
  }

  /** Returns the rest of the lease, or 0, and renews it if half of it has passed. */
  long useLease(ClockReading now) {
    Lease current = lease;
    long remainingNanos = current == null ? 0 : current.getRemainingNanos(now);
    if (current == null || remainingNanos <= current.durationNanos / 2) {
      requestRenewal(now);
    }
    return remainingNanos;
  }

  void requestRenewal(ClockReading now) {
    ClockReading previous = lastRenewal.get();
    if ((previous == null || now.getElapsedNanos(previous) >= MIN_RENEWAL_INTERVAL_NANOS)
        && lastRenewal.compareAndSet(previous, now)) {
      renewer.accept(this);
    }
  }

  boolean hasRecentRenewal(ClockReading now) {
    return unansweredRenewalTime != null
        && now.getElapsedNanos(unansweredRenewalTime) < MIN_RENEWAL_INTERVAL_NANOS;
  }

  void extendLease(ClockReading start, long durationNanos, ClockReading now) {
    Lease current = lease;
    Lease offered = new Lease(start, durationNanos);
    if (current == null || offered.getRemainingNanos(now) > current.getRemainingNanos(now)) {
      lease = offered;
    }
  }

  CacheRenewal.Builder createRenewal() {
    CacheRenewal.Builder renewal = CacheRenewal.newBuilder().setSessionId(id);
    return pendingSequences.size() > MAX_LISTED_SEQUENCE_COUNT
        ? renewal.setAcknowledgedSequence(pendingSequences.first() - 1)
        : renewal.setAcknowledgedSequence(appliedSequence).addAllPendingSequences(pendingSequences);
  }
}
