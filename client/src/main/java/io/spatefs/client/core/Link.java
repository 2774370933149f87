package io.spatefs.client.core;

import io.spatefs.protocol.Timeouts;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutingRequest;
import org.jspecify.annotations.Nullable;

/** One connection to a server, and its failure detector. Times are of the {@link TimeoutClock}. */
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
  private final ResponseTimeEstimate responseTime = new ResponseTimeEstimate();
  private long lastActivityNanos;
  private long awaitStartNanos;
  private long pingNanos;
  private boolean awaiting;
  private int pendingCallCount;
  private boolean answered;
  private boolean suspect;
  private boolean pingPending;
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
    if (pendingCallCount == 0 && !closed) {
      closed = true;
      connection.close();
    }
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
    }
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
    long monotonicNanos = core.loop.getMonotonicNanos();
    lastActivityNanos = core.timeoutClock.convertNanos(monotonicNanos);
    if (envelope.hasClientReply()) {
      endResponseSample();
    }
    answered = true;
    suspect = false;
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
