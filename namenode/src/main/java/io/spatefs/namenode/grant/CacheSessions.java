package io.spatefs.namenode.grant;

import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.load.LoadMeter;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.CacheLease;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.CacheRenewalReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The cache sessions of one instance, and the renewal of their leases. */
public final class CacheSessions {
  /** How long a client's lease may outlast the lease of the instance that gave it (M3). */
  static final long MAX_OVERHANG_NANOS = Duration.ofMillis(280).toNanos();

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** A client has one session at a time, so the oldest of more than these is abandoned. */
  private static final int MAX_SESSIONS_PER_CONNECTION = 16;

  private final EventLoop loop;
  private final Lease lease;
  private final LoadMeter meter;
  private final Map<Connection, List<CacheSession>> sessions = new HashMap<>();

  public CacheSessions(EventLoop loop, Lease lease, LoadMeter meter) {
    this.meter = meter;
    this.loop = loop;
    this.lease = lease;
  }

  /** Returns the session of {@code cacheId} on {@code connection}, creating it if necessary. */
  public CacheSession openSession(Connection connection, long cacheId) {
    List<CacheSession> existing = sessions.computeIfAbsent(connection, _ -> new ArrayList<>(1));
    for (CacheSession session : existing) {
      if (session.getCacheId() == cacheId) {
        return session;
      }
    }
    if (existing.size() == MAX_SESSIONS_PER_CONNECTION) {
      existing.removeFirst().end();
    }
    existing.add(new CacheSession(loop, meter, connection, cacheId));
    return existing.getLast();
  }

  /** Extends the lease of {@code session} as far as it may. The caller must send that at once. */
  public CacheLease extendLease(CacheSession session) {
    long maxNanos =
        lease.isValid() ? lease.getSendTimeVerifier().getRemainingNanos() + MAX_OVERHANG_NANOS : 0;
    return session.extendLease(Math.clamp(maxNanos, 0, CacheSession.MAX_LEASE_NANOS));
  }

  public CacheRenewalReply renewLease(Connection connection, CacheRenewal renewal) {
    meter.recordCacheRenewal();
    for (CacheSession session : sessions.getOrDefault(connection, List.of())) {
      if (session.getId() != renewal.getSessionId()) {
        continue;
      }
      if (renewal.getClose()) {
        endSessions(connection, session::equals);
        session.releaseLease();
        break;
      }
      return CacheRenewalReply.newBuilder()
          .addAllInvalidations(session.acknowledge(renewal))
          .setLease(extendLease(session))
          .build();
    }
    return CacheRenewalReply.getDefaultInstance();
  }

  public void onClose(Connection connection) {
    endSessions(connection, _ -> true);
  }

  void endIdleSessions() {
    for (Connection connection : List.copyOf(sessions.keySet())) {
      endSessions(connection, session -> session.getIdleNanos() >= IDLE_TIMEOUT.toNanos());
    }
  }

  private void endSessions(Connection connection, Predicate<CacheSession> condition) {
    sessions.computeIfPresent(
        connection,
        (_, existing) -> {
          existing.stream().filter(condition).forEach(CacheSession::end);
          existing.removeIf(CacheSession::hasEnded);
          return existing.isEmpty() ? null : existing;
        });
  }
}
