package io.spatefs.namenode.lease;

import com.google.common.primitives.ImmutableLongArray;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Grant;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Proves by other machines' clocks that a message was sent before the lease expired (L5).
 *
 * <p>A client's request is judged by the client's clock. A peer may have been paused together with
 * this instance, so its own clock proves nothing. Its messages carry its <i>horizon</i> instead: an
 * upper bound, on the coordinators' clocks, of the send time of every request that it has consumed
 * or heard of. A horizon passes from peer to peer unchanged, so no error accumulates.
 */
public final class SendTimeVerifier {
  private final EventLoop loop;
  private final CoordinatorClock[] clocks;
  private boolean enforcing;
  private long sentSequence;
  private long confirmedSequence;
  private long firstHorizonSequence = 1;
  private long expiryNanos;

  /** On the local clock, an upper bound of the send time of every consumed client request. */
  private long latestSendNanos;

  /** Accepts every message until {@link #startEnforcing} is called. */
  public SendTimeVerifier(EventLoop loop, int coordinatorCount) {
    this.loop = loop;
    clocks = new CoordinatorClock[coordinatorCount];
    Arrays.setAll(clocks, _ -> new CoordinatorClock());
    latestSendNanos = loop.getMonotonicNanos();
    expiryNanos = latestSendNanos;
  }

  /** Must be called before the first renewal that can make a generation valid is sent. */
  void startEnforcing() {
    enforcing = true;
  }

  /** Returns whether messages need a proof. Before its first lease an instance has no state. */
  public boolean isEnforcing() {
    return enforcing;
  }

  /** Returns the number of the next renewal. Its confirmation proves every message received yet. */
  public long getNextSequence() {
    return sentSequence + 1;
  }

  /** Returns the number of the last renewal that a majority has granted. */
  public long getConfirmedSequence() {
    return confirmedSequence;
  }

  /** Numbers a renewal that is about to be sent. */
  SentRenewal createRenewal() {
    long nowNanos = loop.getMonotonicNanos();
    return new SentRenewal(
        ++sentSequence,
        nowNanos,
        loop.getWallClockMicros(),
        ImmutableLongArray.copyOf(
            Arrays.stream(clocks).mapToLong(clock -> clock.getLowerBoundMicros(nowNanos))));
  }

  void recordGrant(int coordinatorIndex, SentRenewal renewal, Grant grant) {
    clocks[coordinatorIndex].recordGrant(
        renewal,
        grant.getClockMicros(),
        loop.getMonotonicNanos(),
        grant.getDurationMicros() * 1_000L);
  }

  /** A majority has granted {@code renewal}, which makes the lease last until {@code endNanos}. */
  void recordConfirmation(SentRenewal renewal, long endNanos) {
    confirmedSequence = renewal.sequence();
    expiryNanos = endNanos;
    for (int index = 0; index < clocks.length; index++) {
      clocks[index].setExpiry(
          renewal.coordinatorMicros().get(index), endNanos - renewal.monotonicNanos());
    }
  }

  /** Returns whether a client's request may be consumed, which the caller must then do. */
  public boolean acceptClientRequest(ClientClock client, Envelope request) {
    if (!request.hasClientClockMicros()) {
      return false;
    }
    OptionalLong bound =
        client.boundSendNanos(
            request.getClientClockMicros(), loop, sentSequence, confirmedSequence);
    if (bound.isEmpty() || bound.getAsLong() - expiryNanos >= 0) {
      return false;
    }
    advanceLatestSend(bound.getAsLong());
    return true;
  }

  /** Returns whether a peer's message may be consumed, which the caller must then do. */
  public boolean acceptPeerMessage(Envelope message) {
    if (message.getHorizonMicrosCount() != clocks.length || !isBeforeExpiry(message)) {
      return false;
    }
    for (int index = 0; index < clocks.length; index++) {
      long micros = message.getHorizonMicros(index);
      if (clocks[index].conflictsWithHorizon(micros)) {
        coverConsumedMessages();
      }
      clocks[index].advanceHorizon(micros);
    }
    return true;
  }

  /**
   * Each request in a horizon is bounded on the clocks of a majority, so the majority of clocks on
   * which the expiry is known includes one of them.
   */
  private boolean isBeforeExpiry(Envelope message) {
    int expiryCount = 0;
    for (int index = 0; index < clocks.length; index++) {
      if (clocks[index].hasExpiry()) {
        expiryCount++;
        long micros = message.getHorizonMicros(index);
        if (micros != 0 && !clocks[index].isBeforeExpiry(micros)) {
          return false;
        }
      }
    }
    return expiryCount > clocks.length / 2;
  }

  /**
   * Omits the horizon until a later renewal is confirmed. One grant's order to drop a partition
   * advances only that coordinator's clock, which a paused former owner may be unable to check. So
   * may the grants that start a generation after a takeover has listed the holders.
   */
  void suspendHorizon() {
    firstHorizonSequence = getNextSequence();
  }

  /** Adds the horizon to a message for a peer. An instance that never had a lease has none. */
  public Envelope.Builder addHorizon(Envelope.Builder message) {
    if (confirmedSequence < firstHorizonSequence) {
      return message;
    }
    for (CoordinatorClock clock : clocks) {
      if (clock.conflictsWithHorizon(getUpperBoundMicros(clock))) {
        clock.clearHorizon();
        coverConsumedMessages();
      }
    }
    for (CoordinatorClock clock : clocks) {
      clock.advanceHorizon(getUpperBoundMicros(clock));
      message.addHorizonMicros(clock.getHorizonMicros());
    }
    return message;
  }

  private long getUpperBoundMicros(CoordinatorClock clock) {
    return clock.getUpperBoundMicros(latestSendNanos, confirmedSequence);
  }

  /**
   * Replaces the bounds that are lost when a horizon value gives way to one of a restarted
   * coordinator: every consumed message was sent before this instance's lease expires.
   */
  private void coverConsumedMessages() {
    advanceLatestSend(expiryNanos);
  }

  private void advanceLatestSend(long nanos) {
    if (nanos - latestSendNanos > 0) {
      latestSendNanos = nanos;
    }
  }
}
