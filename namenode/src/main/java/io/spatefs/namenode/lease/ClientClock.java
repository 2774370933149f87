package io.spatefs.namenode.lease;

import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the send times of one connection's requests by the client's clock, which keeps running
 * while this process is paused.
 *
 * <p>The <i>anchor</i> is a request that arrived before a confirmed renewal was sent. The client's
 * clock tells how much later than the anchor another request was sent. The anchor is the newest
 * possible one, so that a pause of the client does not affect the bounds for long.
 */
public final class ClientClock {
  /** Longer than any lease divided by the drift margin. It keeps the arithmetic in range. */
  private static final long MAX_ANCHOR_AGE_MICROS = Duration.ofMinutes(1).toNanos() / 1_000;

  private record Arrival(long clientMicros, long localNanos, long nextRenewalSequence) {}

  private @Nullable Arrival anchor;
  private @Nullable Arrival nextAnchor;

  /**
   * Records a request that the client sent at {@code clientMicros}, and returns an upper bound of
   * that instant on the local monotonic clock, as if this process had not been paused since the
   * confirmed renewal was sent.
   */
  OptionalLong boundSendNanos(
      long clientMicros, EventLoop loop, long sentSequence, long confirmedSequence) {
    if (nextAnchor != null && nextAnchor.nextRenewalSequence <= confirmedSequence) {
      anchor = nextAnchor;
      nextAnchor = null;
    }
    if (nextAnchor == null) {
      nextAnchor = new Arrival(clientMicros, loop.getMonotonicNanos(), sentSequence + 1);
    }
    if (anchor == null || clientMicros - anchor.clientMicros > MAX_ANCHOR_AGE_MICROS) {
      return OptionalLong.empty();
    }
    long elapsedMicros = Math.max(0, clientMicros - anchor.clientMicros);
    return OptionalLong.of(anchor.localNanos + Drift.getUpperBound(elapsedMicros * 1_000));
  }
}
