package io.spatefs.client.core;

import io.spatefs.protocol.Timeouts;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One connection to a server, and its failure detector. Times are of the {@link TimeoutClock}. */
final class Link implements Network.Handler {
  /** No call has this id, so the reply only proves that the server responds. */
  static final long PROBE_CALL_ID = 1;

  /**
   * A link whose ping has no answer for this long is closed. A new connection recovers from a
   * network partition sooner than TCP's backoff, which only the native transport can bound.
   */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

  private static final Envelope PROBE =
      Envelope.newBuilder()
          .setCallId(PROBE_CALL_ID)
          .setRoutingRequest(RoutingRequest.newBuilder().setAddressCount(1))
          .build();

  private final ClientCore core;
  private final String address;
  private final Connection connection;
  private final ResponseTimeEstimate responseTime = new ResponseTimeEstimate();
  private long lastActivityNanos;
  private long awaitStartNanos;
  private long pingNanos;
  private boolean awaiting;
  private int pendingCallCount;

  /** The server has announced that it ignores the calls from this id on. */
  private long firstIgnoredCallId = Long.MAX_VALUE;

  /** Whether a late refusal has arrived, by the id of each attempt that a call has given up. */
  private final Map<Long, Boolean> abandonedAttempts = new HashMap<>();

  private boolean answered;
  private boolean suspect;
  private boolean pingPending;

  /** The server has answered through a relay since this link became suspect. */
  private boolean bypassed;

  private boolean closeCheckScheduled;
  private boolean leaseLapsed;
  private boolean draining;
  private boolean closed;

  Link(ClientCore core, String address) {
    this.core = core;
    this.address = address;
    lastActivityNanos = core.readTimeoutClock();
    connection = core.network.connect(address, this);
  }

  String getAddress() {
    return address;
  }

  Connection getConnection() {
    return connection;
  }

  /** Sends a request. The caller must call {@link #endCall} once it no longer expects the reply. */
  void startCall(Envelope request) {
    pendingCallCount++;
    connection.send(request);
  }

  /** Starts a sample of the response time, which the next reply to any attempt ends. */
  void awaitResponse(long nowNanos) {
    if (!awaiting) {
      awaiting = true;
      awaitStartNanos = nowNanos;
    }
  }

  Timeouts getTimeouts(long operationStartNanos) {
    return responseTime.adaptTimeouts(core.timeouts, operationStartNanos);
  }

  /**
   * Pings a server that is silent about an attempt of {@code ageNanos}, and suspects it if it stays
   * silent for {@code timeoutNanos} more. Pings get rarer with that age.
   */
  void checkSilence(long ageNanos, long pingDelayNanos, long timeoutNanos, long nowNanos) {
    long silenceNanos = getSilenceNanos(nowNanos);
    if (pingPending) {
      suspect |= Math.min(nowNanos - pingNanos, silenceNanos - pingDelayNanos) >= timeoutNanos;
    } else if (Math.min(ageNanos, silenceNanos) >= Math.max(pingDelayNanos, ageNanos / 2)) {
      sendPing();
    }
  }

  void endCall() {
    if (--pendingCallCount == 0 && draining) {
      closeWhenIdle();
    }
  }

  void closeWhenIdle() {
    draining = true;
    if (pendingCallCount == 0
        && !closed
        && !(isClosing() && abandonedAttempts.containsValue(false))) {
      closed = true;
      connection.close();
    }
  }

  /** Lets {@link #hasDiscarded} count a late refusal of {@code callId}, until it is unwatched. */
  void watchAttempt(long callId) {
    abandonedAttempts.put(callId, false);
  }

  void unwatchAttempt(long callId) {
    abandonedAttempts.remove(callId);
  }

  /** Returns whether the server has announced its close, and still answers earlier calls. */
  boolean isClosing() {
    return !closed && firstIgnoredCallId != Long.MAX_VALUE;
  }

  /** Closes the link if no request has left yet, so that none ever does. */
  void cancelHandshake() {
    if (!closed && !connection.isAuthenticated()) {
      closed = true;
      connection.close();
    }
  }

  /** Returns whether the request with {@code callId} has not been executed, and never will be. */
  boolean hasDiscarded(long callId) {
    return callId >= firstIgnoredCallId
        || abandonedAttempts.getOrDefault(callId, false)
        || (closed && (!connection.isAuthenticated() || getRefusal() != null));
  }

  /** Marks the link unhealthy until the server sends something, and asks it to. */
  void probe() {
    suspect = true;
    sendPing();
  }

  /** Asks the server to send something, unless an earlier ping is unanswered. */
  void sendPing() {
    if (!pingPending) {
      pingPending = true;
      pingNanos = core.readTimeoutClock();
      connection.send(PROBE);
      scheduleCloseCheck(CLOSE_TIMEOUT);
    }
  }

  private void scheduleCloseCheck(Duration delay) {
    if (!closeCheckScheduled) {
      closeCheckScheduled = true;
      core.loop.schedule(delay, this::closeIfUnresponsive);
    }
  }

  private void closeIfUnresponsive() {
    closeCheckScheduled = false;
    if (!pingPending || closed) {
      return;
    }
    long nowNanos = core.readTimeoutClock();
    Duration remaining =
        CLOSE_TIMEOUT.minusNanos(Math.min(nowNanos - pingNanos, getSilenceNanos(nowNanos)));
    if (remaining.toNanos() > 0) {
      // The timeout clock may be stopped, so a shorter delay could repeat without end.
      scheduleCloseCheck(remaining.plusNanos(core.timeouts.getPingDelayNanos()));
    } else {
      closed = true;
      connection.close();
    }
  }

  /** Records an answer that this link's server has given through a relay. */
  void recordRelayedAnswer() {
    if (suspect && !bypassed) {
      bypassed = true;
      core.expediteCheck();
    }
  }

  /** Returns whether this link has failed, and its server has not. */
  boolean isBypassed() {
    return bypassed;
  }

  boolean hasAnswered() {
    return answered;
  }

  /** Returns whether the server has been silent, or has reported that it is cut off. */
  boolean isFailing() {
    return suspect || leaseLapsed;
  }

  boolean isHealthy() {
    return !suspect && !closed && !draining;
  }

  /** Returns whether the link is healthy and has delivered a reply. */
  boolean isEstablished() {
    return answered && isHealthy();
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the time since the server last sent anything, or since the link was opened. */
  long getSilenceNanos(long nowNanos) {
    return nowNanos - lastActivityNanos;
  }

  @Nullable String getRefusal() {
    return connection.getRefusal();
  }

  @Override
  public void onHandshakeProgress(Connection source) {
    lastActivityNanos = core.readTimeoutClock();
    endResponseSample();
    awaitResponse(lastActivityNanos);
  }

  @Override
  public void onMessage(Connection source, Envelope envelope) {
    if (envelope.hasCacheInvalidation() || envelope.hasCacheRenewalReply()) {
      core.cacheHandler.onMessage(connection, envelope);
      return;
    }
    if (envelope.hasCloseReason()) {
      firstIgnoredCallId = envelope.getCallId();
      closeWhenIdle();
      core.expediteCheck();
      return;
    }
    if (!abandonedAttempts.isEmpty()
        && envelope.getClientReply().getStatus() == Status.OVERLOADED) {
      abandonedAttempts.replace(envelope.getReplyTo(), true);
    }
    long monotonicNanos = core.loop.getMonotonicNanos();
    lastActivityNanos = core.timeoutClock.convertNanos(monotonicNanos);
    if (envelope.hasClientReply()) {
      endResponseSample();
    }
    answered = true;
    suspect = false;
    bypassed = false;
    pingPending = false;
    leaseLapsed = envelope.getRoutingReply().getLeaseLapsed();
    core.dispatchReply(envelope, monotonicNanos);
  }

  private void endResponseSample() {
    if (awaiting) {
      awaiting = false;
      responseTime.addSample(core.timeouts, awaitStartNanos, lastActivityNanos);
    }
  }

  @Override
  public void onClose(Connection source) {
    closed = true;
    core.cacheHandler.onClose(connection);
    if (pendingCallCount > 0) {
      core.expediteCheck();
    }
  }
}
