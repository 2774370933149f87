package io.spatefs.client.cache;

import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.LruMap;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.CacheInvalidation;
import io.spatefs.protocol.wire.CacheLease;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.CacheRenewalReply;
import io.spatefs.protocol.wire.Envelope;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Renews the cache's leases and carries out invalidations. Only a use renews a lease, so an idle
 * client sends nothing.
 */
final class CacheSessions implements Network.Handler {
  private static final long RENEWAL_TIMEOUT_MICROS = 100_000;
  private static final int MAX_PENDING_RENEWAL_COUNT = 4_096;

  /** Covers the instances on a deep path. */
  private static final int MAX_RESUMED_SESSION_COUNT = 16;

  private final MetadataCache cache;
  private final ClientCore core;
  private final Map<Long, CacheSession> sessions = new LinkedHashMap<>();
  private final Map<Long, Renewal> renewalsByCallId = new LruMap<>(MAX_PENDING_RENEWAL_COUNT);
  private long lastResumptionMicros = Long.MIN_VALUE;

  private record Renewal(CacheSession session, long sendMicros) {}

  CacheSessions(MetadataCache cache, ClientCore core) {
    this.cache = cache;
    this.core = core;
  }

  /** Returns the session of a grant, or null if the grant may have missed an invalidation. */
  @Nullable CacheSession acceptGrant(Connection connection, CacheLease lease, long sendMicros) {
    CacheSession session = openSession(connection, lease.getSessionId(), lease.getSequence());
    session.lastUseMicros = Math.max(session.lastUseMicros, sendMicros);
    extendLease(session, lease, sendMicros);
    return lease.getSequence() == session.appliedSequence ? session : null;
  }

  /** Renews the leases of {@code copies} that are due, and returns until when all are current. */
  long useCopies(List<? extends Copy> copies, long nowMicros) {
    long endMicros = Long.MAX_VALUE;
    for (Copy copy : copies) {
      if (copy.dropped) {
        return Long.MIN_VALUE;
      }
      copy.session.lastUseMicros = nowMicros;
      if (nowMicros >= copy.session.renewalDueMicros) {
        scheduleRenewal(copy.session);
      }
      endMicros = Math.min(endMicros, copy.session.leaseEndMicros);
    }
    return endMicros;
  }

  /**
   * Renews the sessions that were used last before an idle period. A kernel walks a path one name
   * at a time, which would otherwise take a round trip for each.
   */
  void resumeIfExpired(CacheSession rootSession, long nowMicros) {
    if (rootSession.hasLease(nowMicros) || rootSession.leaseEndMicros <= lastResumptionMicros) {
      return;
    }
    sessions.values().stream()
        .filter(
            session ->
                session.lastUseMicros > lastResumptionMicros
                    && nowMicros >= session.renewalDueMicros)
        .sorted(Comparator.<CacheSession>comparingLong(session -> session.lastUseMicros).reversed())
        .limit(MAX_RESUMED_SESSION_COUNT)
        .forEach(this::scheduleRenewal);
    lastResumptionMicros = nowMicros;
  }

  /** Drops every copy, and ends the sessions once no export is left. */
  void closeAll() {
    List<CacheSession> closed = List.copyOf(sessions.values());
    cache.releasedKeys.voidAll();
    cache.copies.dropDirectories(directory -> true);
    cache.exports.invalidateAll(
        () -> {
          for (CacheSession session : closed) {
            removeSession(session);
            core.sendCacheRenewal(
                session.connection,
                CacheRenewal.newBuilder().setSessionId(session.id).setClose(true));
          }
        });
  }

  @Override
  public void onMessage(Connection connection, Envelope envelope) {
    synchronized (cache) {
      if (envelope.hasCacheInvalidation()) {
        CacheInvalidation invalidation = envelope.getCacheInvalidation();
        // The session is unknown if its grants came with replies to abandoned attempts.
        applyInvalidation(
            openSession(connection, invalidation.getSessionId(), invalidation.getSequence() - 1),
            invalidation);
        return;
      }
      Renewal renewal = renewalsByCallId.remove(envelope.getReplyTo());
      if (renewal == null || renewal.session.ended) {
        return;
      }
      CacheRenewalReply reply = envelope.getCacheRenewalReply();
      if (reply.hasLease()) {
        reply
            .getInvalidationsList()
            .forEach(invalidation -> applyInvalidation(renewal.session, invalidation));
        extendLease(renewal.session, reply.getLease(), renewal.sendMicros);
      } else {
        endSession(renewal.session);
      }
    }
  }

  @Override
  public void onClose(Connection connection) {
    synchronized (cache) {
      sessions.values().stream()
          .filter(session -> session.connection == connection)
          .toList()
          .forEach(this::endSession);
    }
  }

  private CacheSession openSession(Connection connection, long id, long appliedSequence) {
    return sessions.computeIfAbsent(
        id, unused -> new CacheSession(id, connection, appliedSequence));
  }

  private void removeSession(CacheSession session) {
    sessions.remove(session.id, session);
    session.ended = true;
    session.leaseEndMicros = Long.MIN_VALUE;
  }

  /** The exports would expire with the lease, unless the session has ended during a pause. */
  private void endSession(CacheSession session) {
    removeSession(session);
    dropSessionCopies(session, () -> {});
  }

  private void dropSessionCopies(CacheSession session, Runnable callback) {
    cache.copies.dropDirectories(directory -> directory.hasSession(session));
    cache.exports.invalidateSession(session, callback);
  }

  private void extendLease(CacheSession session, CacheLease lease, long sendMicros) {
    if (lease.getSequence() > session.appliedSequence) {
      scheduleRenewal(session);
    } else if (sendMicros + lease.getDurationMicros() > session.leaseEndMicros) {
      session.leaseEndMicros = sendMicros + lease.getDurationMicros();
      session.renewalDueMicros =
          sendMicros + Math.max(RENEWAL_TIMEOUT_MICROS, lease.getDurationMicros() / 2);
    }
  }

  private void applyInvalidation(CacheSession session, CacheInvalidation invalidation) {
    long nextSequence = session.appliedSequence + 1;
    if (invalidation.getSequence() < nextSequence) {
      return;
    }
    if (invalidation.getSequence() > nextSequence && !invalidation.getAll()) {
      scheduleRenewal(session);
      return;
    }
    session.appliedSequence = invalidation.getSequence();
    session.pendingSequences.add(invalidation.getSequence());
    cache.invalidationCount++;
    Runnable acknowledgement =
        () -> {
          session.pendingSequences.remove(invalidation.getSequence());
          scheduleRenewal(session);
        };
    List<Long> directoryIds = invalidation.getDirectoryIdsList();
    if (invalidation.getAll() || directoryIds.contains(HardLinks.INODE_DIRECTORY_ID)) {
      dropSessionCopies(session, acknowledgement);
      return;
    }
    List<Key> keys = invalidation.getKeysList().stream().map(Key::decode).toList();
    keys.forEach(cache.copies::dropKey);
    directoryIds.forEach(cache.copies::dropDirectory);
    cache.exports.invalidateKeys(keys, directoryIds, acknowledgement);
  }

  private void scheduleRenewal(CacheSession session) {
    if (!session.renewalScheduled) {
      session.renewalScheduled = true;
      cache.executeLocked(() -> sendRenewal(session));
    }
  }

  private void sendRenewal(CacheSession session) {
    session.renewalScheduled = false;
    if (session.ended) {
      return;
    }
    long nowMicros = cache.clock.getMicros();
    session.renewalDueMicros =
        Math.max(session.renewalDueMicros, nowMicros + RENEWAL_TIMEOUT_MICROS);
    cache.renewalCount++;
    long callId = core.sendCacheRenewal(session.connection, session.createRenewal());
    renewalsByCallId.put(callId, new Renewal(session, nowMicros));
  }
}
