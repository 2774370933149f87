package io.spatefs.client.cache;

import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.LruMap;
import io.spatefs.protocol.CacheLeases;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.CacheInvalidation;
import io.spatefs.protocol.wire.CacheLease;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.CacheRenewalReply;
import io.spatefs.protocol.wire.Envelope;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Renews the cache's leases and carries out invalidations, on the loop. Only a use renews a lease,
 * so an idle client sends nothing.
 */
final class CacheSessions implements Network.Handler {
  private static final int MAX_PENDING_RENEWAL_COUNT = 4_096;

  /**
   * A later reply extends no lease. The session's copies are then dropped, so that they are fetched
   * from the new owners.
   */
  private static final long RENEWAL_TIMEOUT_NANOS = CacheLeases.DURATION_MICROS * 1_000L;

  /** A read then goes to the server, where its timeouts find a lost owner. */
  private static final Duration RENEWAL_WAIT = Duration.ofMillis(20);

  /** Covers the error of the client's estimate of fleet time. */
  private static final long TOKEN_EXPIRY_MARGIN_MICROS = 1_000_000;

  private final MetadataCache cache;
  private final ClientCore core;
  private final Map<Long, CacheSession> sessions = new LinkedHashMap<>();
  private final Map<Long, Renewal> renewalsByCallId = new LruMap<>(MAX_PENDING_RENEWAL_COUNT);

  private record Renewal(CacheSession session, ClockReading sendTime) {}

  CacheSessions(MetadataCache cache, ClientCore core) {
    this.cache = cache;
    this.core = core;
  }

  /** Returns the session of a grant, or null if an invalidation has overtaken the grant. */
  @Nullable CacheSession acceptGrant(Connection connection, CacheLease lease, ClockReading start) {
    CacheSession session = openSession(connection, lease.getSessionId(), lease.getSequence());
    extendLease(session, lease, start);
    return lease.getSequence() >= session.appliedSequence ? session : null;
  }

  /**
   * Runs {@code callback} once the renewals of the expired leases of {@code copies} are answered or
   * overdue. Returns false, and does not, unless each such lease has a recent renewal in flight.
   */
  boolean awaitRenewals(List<Copy> copies, Runnable callback) {
    ClockReading now = ClockReading.read(cache.loop);
    List<CacheSession> expired =
        copies.stream()
            .map(copy -> copy.session)
            .distinct()
            .filter(session -> session.useLease(now) == 0)
            .toList();
    if (expired.isEmpty() || !expired.stream().allMatch(session -> session.hasRecentRenewal(now))) {
      return false;
    }
    CompletableFuture<?> answered =
        CompletableFuture.allOf(
            expired.stream()
                .map(session -> session.renewalReply)
                .toArray(CompletableFuture<?>[]::new));
    EventLoop.Timer timer = cache.loop.schedule(RENEWAL_WAIT, () -> answered.complete(null));
    cache.exports.runAfter(
        Stream.of(answered),
        () -> {
          timer.cancel();
          callback.run();
        });
    return true;
  }

  /** Drops every copy, and ends the sessions once no export is left. */
  void closeAll() {
    List<CacheSession> closed = List.copyOf(sessions.values());
    cache.copies.dropDirectories(directory -> true);
    cache.exports.invalidateAll(
        () -> {
          for (CacheSession session : closed) {
            removeSession(session);
            sendMessage(session, CacheRenewal.newBuilder().setSessionId(session.id).setClose(true));
          }
        });
  }

  @Override
  public void onMessage(Connection connection, Envelope envelope) {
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
    renewal.session.unansweredRenewalTime = null;
    renewal.session.renewalReply.complete(true);
    CacheRenewalReply reply = envelope.getCacheRenewalReply();
    if (!reply.hasLease()) {
      endSession(renewal.session);
    } else if (cache.observeClockId(reply.getClockId())) {
      reply
          .getInvalidationsList()
          .forEach(invalidation -> applyInvalidation(renewal.session, invalidation));
      extendLease(renewal.session, reply.getLease(), renewal.sendTime);
    }
  }

  @Override
  public void onClose(Connection connection) {
    sessions.values().stream()
        .filter(session -> session.connection == connection)
        .toList()
        .forEach(this::endSession);
  }

  private CacheSession openSession(Connection connection, long id, long appliedSequence) {
    return sessions.computeIfAbsent(
        id,
        unused ->
            new CacheSession(
                id,
                connection,
                appliedSequence,
                session -> cache.loop.execute(() -> sendRenewal(session))));
  }

  private void removeSession(CacheSession session) {
    sessions.remove(session.id, session);
    session.ended = true;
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

  private void extendLease(CacheSession session, CacheLease lease, ClockReading start) {
    ClockReading now = ClockReading.read(cache.loop);
    if (lease.getSequence() > session.appliedSequence) {
      session.requestRenewal(now);
      return;
    }
    // Either clock may be behind. If one is far ahead, that only disables the cache.
    long tokenMicros =
        cache.getTokenExpiryMicros()
            - TOKEN_EXPIRY_MARGIN_MICROS
            - Math.max(now.wallClockMicros(), core.estimateServerMicros());
    session.extendLease(
        start, Math.max(0, Math.min(lease.getDurationMicros(), tokenMicros)) * 1_000, now);
  }

  private void applyInvalidation(CacheSession session, CacheInvalidation invalidation) {
    long nextSequence = session.appliedSequence + 1;
    if (invalidation.getSequence() < nextSequence) {
      return;
    }
    if (invalidation.getSequence() > nextSequence && !invalidation.getAll()) {
      session.requestRenewal(ClockReading.read(cache.loop));
      return;
    }
    session.appliedSequence = invalidation.getSequence();
    session.pendingSequences.add(invalidation.getSequence());
    cache.invalidationCount.increment();
    Runnable completion =
        () -> {
          session.pendingSequences.remove(invalidation.getSequence());
          scheduleAcknowledgement(session);
        };
    // The exports go first, so that no read of a kernel brings back the old bytes.
    Runnable acknowledgement =
        () ->
            cache.exports.runAfter(
                invalidation.getReplacedVersionsMap().entrySet().stream()
                    .map(
                        file ->
                            cache.contentListener.invalidateContents(
                                file.getKey(), file.getValue()))
                    .map(CompletionStage::toCompletableFuture),
                completion);
    List<Long> directoryIds = invalidation.getDirectoryIdsList();
    if (invalidation.getAll() || directoryIds.contains(HardLinks.INODE_DIRECTORY_ID)) {
      dropSessionCopies(session, acknowledgement);
      return;
    }
    List<Key> keys = invalidation.getKeysList().stream().map(Key::decode).toList();
    List<Integer> partitions = invalidation.getPartitionsList();
    for (Key key : keys) {
      cache.copies.dropKey(key, fragment -> partitions.contains(fragment.partition));
    }
    directoryIds.forEach(cache.copies::dropDirectory);
    cache.exports.invalidateKeys(keys, directoryIds, null, acknowledgement);
  }

  private void scheduleAcknowledgement(CacheSession session) {
    if (!session.acknowledgementScheduled) {
      session.acknowledgementScheduled = true;
      cache.loop.execute(
          () -> {
            session.acknowledgementScheduled = false;
            if (!session.ended) {
              sendMessage(session, session.createRenewal().setAcknowledgeOnly(true));
            }
          });
    }
  }

  private void sendRenewal(CacheSession session) {
    if (session.ended) {
      return;
    }
    ClockReading now = ClockReading.read(cache.loop);
    if (session.unansweredRenewalTime != null) {
      // A repeat would only lengthen the queue of an instance that all clients are waiting for.
      if (now.getElapsedNanos(session.unansweredRenewalTime) < RENEWAL_TIMEOUT_NANOS) {
        return;
      }
      dropSessionCopies(session, () -> {});
    }
    session.unansweredRenewalTime = now;
    session.renewalReply = new CompletableFuture<>();
    Renewal renewal = new Renewal(session, now);
    renewalsByCallId.put(sendMessage(session, session.createRenewal()), renewal);
  }

  private long sendMessage(CacheSession session, CacheRenewal.Builder renewal) {
    cache.renewalCount.increment();
    return core.sendCacheRenewal(session.connection, renewal);
  }
}
