package io.spatefs.client.cache;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.CacheRenewal;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The cache's lease with one instance. Times are of the cache's {@link ElapsedClock}. */
final class CacheSession {
  /** Keeps a renewal below the frame limit. */
  private static final int MAX_LISTED_SEQUENCE_COUNT = 4_096;

  final long id;
  final Connection connection;

  /** The invalidations whose exports are still being dropped. */
  final NavigableSet<Long> pendingSequences = new TreeSet<>();

  /** The last invalidation that was applied to the copies. */
  long appliedSequence;

  long leaseEndMicros = Long.MIN_VALUE;

  /** From then on, a use of the session renews its lease. */
  long renewalDueMicros;

  long lastUseMicros = Long.MIN_VALUE;
  boolean renewalScheduled;
  boolean ended;

  CacheSession(long id, Connection connection, long appliedSequence) {
    this.id = id;
    this.connection = connection;
    this.appliedSequence = appliedSequence;
  }

  boolean hasLease(long nowMicros) {
    return nowMicros < leaseEndMicros;
  }

  CacheRenewal.Builder createRenewal() {
    CacheRenewal.Builder renewal = CacheRenewal.newBuilder().setSessionId(id);
    return pendingSequences.size() > MAX_LISTED_SEQUENCE_COUNT
        ? renewal.setAcknowledgedSequence(pendingSequences.first() - 1)
        : renewal.setAcknowledgedSequence(appliedSequence).addAllPendingSequences(pendingSequences);
  }
}
