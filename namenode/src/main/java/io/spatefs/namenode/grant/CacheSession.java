package io.spatefs.namenode.grant;

import io.spatefs.namenode.lease.QuorumClock;
import io.spatefs.namenode.load.LoadMeter;
import io.spatefs.protocol.CacheLeases;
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
import org.jspecify.annotations.Nullable;

/** One client cache on one connection: its lease, and the invalidations that it has yet to ACK. */
public final class CacheSession {
  /** An older invalidation stops the lease's extensions until it is acknowledged. */
  private static final long ACKNOWLEDGEMENT_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * A cache that is always late can delay the writers of a hot directory for a tenth of the time.
   */
  private static final long LATENESS_RETENTION_NANOS = 10 * CacheLeases.WAIT_MICROS * 1_000;

  /** Past this, the backlog of a session without a lease becomes one invalidation of everything. */
  private static final int MAX_BACKLOG_KEY_COUNT = 1024;

  private final EventLoop loop;
  private final QuorumClock clock;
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

  /** The lease counts from before this mark of {@link #clock}. */
  private long leaseMark;

  private boolean leaseExpired = true;
  private long lastUseNanos;

  /** When a write last waited past {@link #ACKNOWLEDGEMENT_TIMEOUT_NANOS} for this session. */
  private long lateNanos;

  private EventLoop.@Nullable Timer expiryTimer;
  private boolean ended;

  private static final class Batch {
    final CacheInvalidation.Builder message = CacheInvalidation.newBuilder();
    final List<Runnable> callbacks = new ArrayList<>(2);
    long startNanos;
  }

  CacheSession(
      EventLoop loop, QuorumClock clock, LoadMeter meter, Connection connection, long cacheId) {
    this.loop = loop;
    this.clock = clock;
    this.meter = meter;
    this.connection = connection;
    this.cacheId = cacheId;
    id = loop.generateUnguessableId();
    lastUseNanos = loop.getMonotonicNanos();
    lateNanos = lastUseNanos - LATENESS_RETENTION_NANOS;
  }

  long getId() {
    return id;
  }

  long getCacheId() {
    return cacheId;
  }

  long getIdleNanos() {
    return loop.getMonotonicNanos() - lastUseNanos;
  }

  /** Returns false only if the client's lease has ended, by the coordinators' clocks. */
  private boolean mayHaveLease() {
    leaseExpired = leaseExpired || clock.hasElapsed(leaseMark, CacheLeases.WAIT_MICROS);
    return !leaseExpired;
  }

  boolean wasRecentlyLate() {
    return loop.getMonotonicNanos() - lateNanos < LATENESS_RETENTION_NANOS;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Returns whether the session's grants can never be used again. */
  boolean isDefunct() {
    return ended && !mayHaveLease();
  }

  /**
   * Extends the lease, unless an acknowledgement is overdue. The caller must send the result at
   * once, in reply to a confirmed request that had arrived at {@code arrivalMark}.
   */
  public CacheLease extendLease(long arrivalMark) {
    sendBatch();
    lastUseNanos = loop.getMonotonicNanos();
    Batch oldest = unacknowledged.peekFirst();
    boolean extended =
        oldest == null
            || (oldest.message.getSequence() > requiredSequence
                && lastUseNanos - oldest.startNanos < ACKNOWLEDGEMENT_TIMEOUT_NANOS);
    if (extended) {
      leaseMark = leaseExpired ? arrivalMark : Math.max(leaseMark, arrivalMark);
      leaseExpired = false;
    }
    return CacheLease.newBuilder()
        .setSessionId(id)
        .setDurationMicros(extended ? CacheLeases.DURATION_MICROS : 0)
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
    boolean leased = mayHaveLease();
    // A blocked invalidation must not delay another writer, which may be what it is blocked by.
    if (cause != lastCause && leased) {
      sendBatch();
    }
    lastCause = cause;
    Batch batch = openBatch();
    content.accept(batch.message);
    unacknowledgedKeyCount++;
    if (!leased) {
      deferInvalidations();
      return;
    }
    if (batch.callbacks.isEmpty()) {
      loop.execute(this::sendBatch);
    }
    batch.callbacks.add(round.addRecipient(this));
    scheduleExpiryCheck();
  }

  void acknowledge(CacheRenewal renewal) {
    long receivedSequence = Math.min(renewal.getAcknowledgedSequence(), sentSequence);
    Set<Long> pendingSequences = new HashSet<>(renewal.getPendingSequencesList());
    List<Runnable> callbacks = new ArrayList<>();
    for (Iterator<Batch> batches = unacknowledged.iterator(); batches.hasNext(); ) {
      Batch batch = batches.next();
      long sequence = batch.message.getSequence();
      if (sequence <= receivedSequence && !pendingSequences.contains(sequence)) {
        batches.remove();
        unacknowledgedKeyCount -=
            batch.message.getKeysCount() + batch.message.getDirectoryIdsCount();
        moveCallbacks(batch, callbacks);
      }
    }
    if (unacknowledged.isEmpty() && expiryTimer != null) {
      expiryTimer.cancel();
      expiryTimer = null;
    }
    callbacks.forEach(Runnable::run);
  }

  /** Returns the invalidations after {@code sequence}, which the caller must send at once. */
  List<CacheInvalidation> resendInvalidations(long sequence) {
    long receivedSequence = Math.min(sequence, sentSequence);
    sentSequence = lastSequence;
    return unacknowledged.stream()
        .filter(batch -> batch.message.getSequence() > receivedSequence)
        .map(batch -> batch.message.build())
        .toList();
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
    leaseExpired = true;
    takeCallbacks().forEach(Runnable::run);
  }

  private Batch openBatch() {
    if (sentSequence == lastSequence) {
      Batch batch = new Batch();
      batch.message.setSessionId(id).setSequence(++lastSequence);
      batch.startNanos = loop.getMonotonicNanos();
      unacknowledged.add(batch);
    }
    return unacknowledged.getLast();
  }

  private void sendBatch() {
    if (sentSequence < lastSequence && !ended) {
      sentSequence = lastSequence;
      meter.recordCacheInvalidation();
      connection.send(
          Envelope.newBuilder().setCacheInvalidation(unacknowledged.getLast().message).build());
    }
  }

  private void scheduleExpiryCheck() {
    if (expiryTimer == null) {
      expiryTimer = clock.awaitElapsed(leaseMark, CacheLeases.WAIT_MICROS, this::checkExpiry);
    }
  }

  private void checkExpiry() {
    expiryTimer = null;
    if (mayHaveLease()) {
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
      moveCallbacks(batch, callbacks);
    }
    return callbacks;
  }

  private void moveCallbacks(Batch batch, List<Runnable> destination) {
    long nowNanos = loop.getMonotonicNanos();
    if (!batch.callbacks.isEmpty()
        && nowNanos - batch.startNanos >= ACKNOWLEDGEMENT_TIMEOUT_NANOS) {
      lateNanos = nowNanos;
    }
    destination.addAll(batch.callbacks);
    batch.callbacks.clear();
  }
}
