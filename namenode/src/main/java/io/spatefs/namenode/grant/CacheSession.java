package io.spatefs.namenode.grant;

import io.spatefs.namenode.lease.Drift;
import io.spatefs.namenode.load.LoadMeter;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.CacheInvalidation;
import io.spatefs.protocol.wire.CacheLease;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.Envelope;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One client cache on one connection: its lease, and the invalidations that it has yet to ACK. */
public final class CacheSession {
  /** The longest lease, and the longest time for which an invalidation delays a write. */
  static final long MAX_LEASE_NANOS = Duration.ofMillis(500).toNanos();

  /** Past this, the backlog of a session without a lease becomes one invalidation of everything. */
  private static final int MAX_BACKLOG_KEY_COUNT = 1024;

  private final EventLoop loop;
  private final LoadMeter meter;
  private final Connection connection;
  private final long cacheId;
  private final long id;

  /** In sequence order. Only the last may be unsent. */
  private final Deque<Batch> unacknowledged = new ArrayDeque<>(1);

  private int unacknowledgedKeyCount;
  private long lastSequence;
  private long sentSequence;
  private long lastCause;

  /** Writes did not wait for the invalidations up to this one, so a lease requires their ACK. */
  private long requiredSequence;

  private long expiryNanos;
  private boolean expiryCheckScheduled;
  private boolean ended;

  private static final class Batch {
    final CacheInvalidation.Builder message = CacheInvalidation.newBuilder();
    final List<Runnable> callbacks = new ArrayList<>(2);
    long deadlineNanos;
  }

  CacheSession(EventLoop loop, LoadMeter meter, Connection connection, long cacheId) {
    this.loop = loop;
    this.meter = meter;
    this.connection = connection;
    this.cacheId = cacheId;
    id = loop.generateUnguessableId();
    expiryNanos = loop.getMonotonicNanos();
  }

  long getId() {
    return id;
  }

  long getCacheId() {
    return cacheId;
  }

  /** Returns the time since the lease expired, which is negative while it lasts. */
  long getIdleNanos() {
    return loop.getMonotonicNanos() - expiryNanos;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Returns whether the session's grants can never be used again. */
  boolean isDefunct() {
    return ended && getIdleNanos() >= 0;
  }

  /** Extends the lease by up to {@code maxNanos}. The caller must send the result at once. */
  CacheLease extendLease(long maxNanos) {
    sendBatch();
    long nowNanos = loop.getMonotonicNanos();
    long nanos = maxNanos;
    Batch oldest = unacknowledged.peekFirst();
    if (oldest != null) {
      nanos =
          oldest.message.getSequence() <= requiredSequence
              ? 0
              : Math.clamp(oldest.deadlineNanos - nowNanos, 0, nanos);
    }
    if (nowNanos + nanos - expiryNanos > 0) {
      expiryNanos = nowNanos + nanos;
    }
    return CacheLease.newBuilder()
        .setSessionId(id)
        .setDurationMicros((int) (Drift.getLowerBound(nanos) / 1_000))
        .setSequence(lastSequence)
        .build();
  }

  /**
   * Invalidates the one key or directory that {@code content} adds, as part of {@code round}.
   * Consecutive calls with one {@code cause} share a message.
   */
  void invalidate(
      Consumer<CacheInvalidation.Builder> content, InvalidationRound round, long cause) {
    if (isDefunct()) {
      return;
    }
    // A blocked invalidation must not delay another writer, which may be what it is blocked by.
    if (cause != lastCause && getIdleNanos() < 0) {
      sendBatch();
    }
    lastCause = cause;
    Batch batch = openBatch();
    content.accept(batch.message);
    unacknowledgedKeyCount++;
    if (getIdleNanos() >= 0) {
      deferInvalidations();
      return;
    }
    if (batch.callbacks.isEmpty()) {
      loop.execute(this::sendBatch);
    }
    batch.callbacks.add(round.addRecipient(this));
    scheduleExpiryCheck();
  }

  /** Applies the acknowledgements. Returns the later invalidations, which the caller must send. */
  List<CacheInvalidation> acknowledge(CacheRenewal renewal) {
    long receivedSequence = Math.min(renewal.getAcknowledgedSequence(), sentSequence);
    Set<Long> pendingSequences = new HashSet<>(renewal.getPendingSequencesList());
    List<CacheInvalidation> later = new ArrayList<>(0);
    List<Runnable> callbacks = new ArrayList<>();
    for (Iterator<Batch> batches = unacknowledged.iterator(); batches.hasNext(); ) {
      Batch batch = batches.next();
      if (batch.message.getSequence() > receivedSequence) {
        later.add(batch.message.build());
      } else if (!pendingSequences.contains(batch.message.getSequence())) {
        batches.remove();
        unacknowledgedKeyCount -=
            batch.message.getKeysCount() + batch.message.getDirectoryIdsCount();
        callbacks.addAll(batch.callbacks);
      }
    }
    sentSequence = lastSequence;
    callbacks.forEach(Runnable::run);
    return later;
  }

  /** Extends the lease no further until all invalidations so far have been acknowledged. */
  void suspendRenewals() {
    requiredSequence = lastSequence;
  }

  /** Stops all messages. The client may still use its grants until the lease expires. */
  void end() {
    ended = true;
  }

  /** Ends the lease now, because the client has stopped using its grants. */
  void releaseLease() {
    expiryNanos = loop.getMonotonicNanos();
    takeCallbacks().forEach(Runnable::run);
  }

  private Batch openBatch() {
    if (sentSequence == lastSequence) {
      Batch batch = new Batch();
      batch.message.setSessionId(id).setSequence(++lastSequence);
      batch.deadlineNanos = loop.getMonotonicNanos() + MAX_LEASE_NANOS;
      unacknowledged.add(batch);
    }
    return unacknowledged.getLast();
  }

  private void sendBatch() {
    if (sentSequence < lastSequence && !ended) {
      sentSequence = lastSequence;
      connection.send(
          Envelope.newBuilder().setCacheInvalidation(unacknowledged.getLast().message).build());
    }
  }

  private void scheduleExpiryCheck() {
    if (!expiryCheckScheduled) {
      expiryCheckScheduled = true;
      loop.schedule(
          Duration.ofNanos(Math.max(0, -getIdleNanos())),
          () -> {
            expiryCheckScheduled = false;
            checkExpiry();
          });
    }
  }

  private void checkExpiry() {
    if (unacknowledged.isEmpty()) {
      return;
    }
    if (getIdleNanos() < 0) {
      scheduleExpiryCheck();
      return;
    }
    List<Runnable> callbacks = takeCallbacks();
    if (!callbacks.isEmpty()) {
      meter.recordCacheTimeout();
    }
    deferInvalidations();
    callbacks.forEach(Runnable::run);
  }

  /** Makes the unacknowledged invalidations a precondition of the next lease (M2). */
  private void deferInvalidations() {
    if (unacknowledgedKeyCount > MAX_BACKLOG_KEY_COUNT) {
      List<Runnable> callbacks = takeCallbacks();
      unacknowledged.clear();
      unacknowledgedKeyCount = 0;
      lastSequence = sentSequence;
      Batch replacement = openBatch();
      replacement.message.setAll(true);
      replacement.callbacks.addAll(callbacks);
    }
    suspendRenewals();
  }

  private List<Runnable> takeCallbacks() {
    List<Runnable> callbacks = new ArrayList<>();
    for (Batch batch : unacknowledged) {
      callbacks.addAll(batch.callbacks);
      batch.callbacks.clear();
    }
    return callbacks;
  }
}
