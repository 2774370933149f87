package io.spatefs.client.core;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One connection to a server, and what is known about that server's health. */
final class Link implements Network.Handler {
  /** No call has this id, so the reply only proves that the server responds. */
  static final long PROBE_CALL_ID = 1;

  private static final Envelope PROBE =
      Envelope.newBuilder()
          .setCallId(PROBE_CALL_ID)
          .setRoutingRequest(RoutingRequest.newBuilder().setAddressCount(1))
          .build();

  private final ClientCore core;
  private final String address;
  private final Connection connection;
  private long lastActivityNanos;
  private int pendingCallCount;

  /** The server has announced that it ignores the calls from this id on. */
  private long firstIgnoredCallId = Long.MAX_VALUE;

  /** Whether a late refusal has arrived, by the id of each attempt that a call has given up. */
  private final Map<Long, Boolean> abandonedAttempts = new HashMap<>();

  private boolean answered;
  private boolean suspect;
  private boolean pingPending;
  private boolean leaseLapsed;
  private boolean draining;
  private boolean closed;

  Link(ClientCore core, String address) {
    this.core = core;
    this.address = address;
    lastActivityNanos = core.loop.getMonotonicNanos();
    connection = core.network.connect(address, this);
  }

  String getAddress() {
    return address;
  }

  /** Sends a request. The caller must call {@link #endCall} once it no longer expects the reply. */
  void startCall(Envelope request) {
    pendingCallCount++;
    connection.send(request);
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
      connection.send(PROBE);
    }
  }

  boolean hasAnswered() {
    return answered;
  }

  /** Returns whether the server's latest message reported that it has no lease. */
  boolean isLeaseLapsed() {
    return leaseLapsed;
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

  /** Returns the time since the last reply, or without one since the link was opened. */
  long getSilenceNanos(long nowNanos) {
    return nowNanos - lastActivityNanos;
  }

  @Nullable String getRefusal() {
    return connection.getRefusal();
  }

  @Override
  public void onMessage(Connection source, Envelope envelope) {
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
    lastActivityNanos = core.loop.getMonotonicNanos();
    answered = true;
    suspect = false;
    pingPending = false;
    leaseLapsed = envelope.getRoutingReply().getLeaseLapsed();
    core.dispatchReply(envelope, lastActivityNanos);
  }

  @Override
  public void onClose(Connection source) {
    closed = true;
    if (pendingCallCount > 0) {
      core.expediteCheck();
    }
  }
}
