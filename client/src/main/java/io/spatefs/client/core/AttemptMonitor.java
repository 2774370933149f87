package io.spatefs.client.core;

import io.spatefs.protocol.Timeouts;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an attempt of a {@link Call} has failed and when the next is due. Times are of the
 * {@link TimeoutClock}.
 */
final class AttemptMonitor {
  /**
   * An attempt that is this old is resent if its partition has a new owner and its link is silent.
   */
  private static final long REROUTE_SILENCE_NANOS = 50_000_000;

  private final ClientCore core;
  private final Router router;
  private final long startNanos;
  private int partition;

  /** The link of the latest attempt, while its reply is expected. */
  private @Nullable Link link;

  private @Nullable Link failedLink;

  /** The owner in the routing table when the latest attempt was sent. */
  private @Nullable RoutedInstance owner;

  private long attemptStartNanos;

  private long resendNanos;
  private boolean timeoutExtended;
  private boolean overloaded;

  /** An attempt under the current id, other than the one in flight, may have executed. */
  private boolean inDoubt;

  private String lastFailure = "";

  AttemptMonitor(ClientCore core, Router router, long startNanos, boolean inDoubt) {
    this.core = core;
    this.router = router;
    this.startNanos = startNanos;
    this.inDoubt = inDoubt;
    resendNanos = startNanos;
  }

  /** Returns the link on which the caller must send the attempt, or null if there is no route. */
  @Nullable Link startAttempt(int partition, boolean ownerOnly, long nowNanos) {
    this.partition = partition;
    link = router.selectLink(partition, ownerOnly, failedLink);
    if (link != null) {
      owner = router.getOwner(partition);
      attemptStartNanos = nowNanos;
      resendNanos = nowNanos;
      timeoutExtended = false;
      link.awaitResponse(nowNanos);
    }
    return link;
  }

  @Nullable Link getLink() {
    return link;
  }

  boolean isInDoubt() {
    return inDoubt;
  }

  /** The latest refusal was {@code OVERLOADED}, and no attempt has executed or still can. */
  boolean isRefusedAsOverloaded() {
    return overloaded && !inDoubt;
  }

  /** Schedules the next attempt after a reply with a retryable status. */
  void handleRefusal(ClientReply reply, long nowNanos) {
    lastFailure = (reply.getStatus() + " " + reply.getMessage()).strip();
    overloaded = reply.getStatus() == Status.OVERLOADED;
    keepLiveRelay(nowNanos);
    scheduleResend(nowNanos, reply.getRetryDelayMillis());
  }

  /** Records that the call continues under a new id, for {@code reason}. */
  void restart(int partition, boolean inDoubt, String reason) {
    this.partition = partition;
    this.inDoubt = inDoubt;
    failedLink = null;
    lastFailure = reason;
  }

  /** Ends the attempt in flight if it has failed. Returns true if the next one is due. */
  boolean checkResendDue(long nowNanos) {
    if (link == null) {
      return nowNanos - resendNanos >= 0 || hasNewOwner();
    }
    if (link.isClosed()) {
      lastFailure = "the connection to " + link.getAddress() + " was closed";
      endAttempt(link.getRefusal() == null);
      scheduleResend(nowNanos, 0);
      return false;
    }
    if (!router.hasReplaced(link) && !checkTimeout(link, nowNanos)) {
      return false;
    }
    lastFailure = "no reply from " + link.getAddress();
    endAttempt(true);
    keepLiveRelay(nowNanos);
    return true;
  }

  String describeFailure() {
    if (!lastFailure.isEmpty()) {
      return lastFailure;
    }
    return link == null ? core.discovery.describeFailure() : "no reply";
  }

  /** The failure is probably the owner's, and another relay would cost a handshake. */
  private void keepLiveRelay(long nowNanos) {
    if (router.usesRelay()
        && failedLink != null
        && !failedLink.isFailing()
        && nowNanos - startNanos < failedLink.getTimeouts(startNanos).getRelayChangeNanos()) {
      failedLink = null;
    }
  }

  private boolean checkTimeout(Link current, long nowNanos) {
    long ageNanos = nowNanos - attemptStartNanos;
    if (ageNanos < REROUTE_SILENCE_NANOS && current.isHealthy()) {
      return false;
    }
    Timeouts timeouts = current.getTimeouts(startNanos);
    // Without pings, a namenode that waits for a lost peer would look lost itself.
    current.checkSilence(
        ageNanos,
        timeouts.getPingDelayNanos(),
        router.usesRelay()
            ? timeouts.getPingTimeoutNanos()
            : timeouts.getSilenceNanos() - timeouts.getPingDelayNanos(),
        nowNanos);
    long silenceNanos = current.getSilenceNanos(nowNanos);
    boolean sentToOwner = owner != null && owner.getAddress().equals(current.getAddress());
    if (owner != null
        && (!sentToOwner || Math.max(silenceNanos, ageNanos) >= timeouts.getSilenceNanos())) {
      core.discovery.requestRefresh(router);
    }
    // A relay holds the attempt for a takeover, where a resend would only compete with it.
    if (!sentToOwner
        && !current.isFailing()
        && nowNanos - startNanos < timeouts.getTakeoverNanos()) {
      return false;
    }
    if (hasNewOwner() && (!current.isHealthy() || silenceNanos >= REROUTE_SILENCE_NANOS)) {
      return true;
    }
    boolean queuedAtOwner = sentToOwner && current.isHealthy() && !hasNewOwner();
    if (ageNanos
            < RetryPolicy.computeTimeoutNanos(
                timeouts, attemptStartNanos - startNanos, queuedAtOwner)
        || nowNanos - resendNanos < 0) {
      return false;
    }
    if (!timeoutExtended && !core.retryPolicy.tryAcquireRetry()) {
      timeoutExtended = true;
      resendNanos = nowNanos + core.retryPolicy.drawTimeoutExtensionNanos();
      return false;
    }
    return true;
  }

  private boolean hasNewOwner() {
    RoutedInstance current = router.getOwner(partition);
    return current != null && (owner == null || current.getInstanceId() != owner.getInstanceId());
  }

  void scheduleResend(long nowNanos, long requestedDelayMillis) {
    // An attempt that waited for a lost owner has served its backoff.
    resendNanos =
        (overloaded ? nowNanos : attemptStartNanos)
            + core.retryPolicy.drawBackoffNanos(nowNanos - startNanos, requestedDelayMillis);
  }

  void endAttempt(boolean mayHaveExecuted) {
    if (link != null) {
      inDoubt |= mayHaveExecuted;
      link.endCall();
      failedLink = link;
      link = null;
    }
  }
}
