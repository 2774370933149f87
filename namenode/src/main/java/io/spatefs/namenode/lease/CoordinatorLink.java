package io.spatefs.namenode.lease;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Grant;
import io.spatefs.protocol.wire.Renewal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The connection to one coordinator. Bounds what queues up for a coordinator that is paused. */
final class CoordinatorLink implements Network.Handler {
  /** After this time without a reply, at most one renewal is sent per {@code PROBE_INTERVAL}. */
  private static final long UNRESPONSIVE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** TCP's retransmission backoff would delay the recovery from a long partition. */
  private static final long RECONNECT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** One that the majority has outrun, the one in flight, and one that acknowledges a drop. */
  private static final int MAX_UNANSWERED_RENEWALS = 3;

  private record Call(long sentNanos, Consumer<CoordinatorMessage> callback) {}

  private final EventLoop loop;
  private final Network network;
  private final String address;
  private final Consumer<CoordinatorMessage> pushHandler;
  private final LinkedHashMap<Long, Call> calls = new LinkedHashMap<>();
  private @Nullable Connection connection;
  private long lastCallId;
  private long lastCallNanos;
  private @Nullable Call lastAnsweredCall;
  private long sentRenewalCount;

  /** Includes the lost renewals that precede an answered one. */
  private long answeredRenewalCount;

  /** Time since the last message, excluding pauses of this process. */
  private long silentNanos;

  CoordinatorLink(
      EventLoop loop, Network network, String address, Consumer<CoordinatorMessage> pushHandler) {
    this.loop = loop;
    this.network = network;
    this.address = address;
    this.pushHandler = pushHandler;
  }

  /** Called once per renewal interval, which is {@code intervalNanos}. */
  void checkTimeouts(long intervalNanos) {
    long nowNanos = loop.getMonotonicNanos();
    while (!calls.isEmpty()
        && nowNanos - calls.firstEntry().getValue().sentNanos > CALL_TIMEOUT_NANOS) {
      calls.pollFirstEntry();
    }
    silentNanos += intervalNanos;
    if (silentNanos >= UNRESPONSIVE_NANOS + RECONNECT_NANOS) {
      silentNanos = UNRESPONSIVE_NANOS;
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }
  }

  boolean isResponsive() {
    return silentNanos < UNRESPONSIVE_NANOS;
  }

  /** Returns whether a call that was sent at or after {@code sentNanos} has been answered. */
  boolean hasAnsweredSince(long sentNanos) {
    return lastAnsweredCall != null && lastAnsweredCall.sentNanos - sentNanos >= 0;
  }

  boolean acceptsRenewal() {
    return isResponsive() || loop.getMonotonicNanos() - lastCallNanos >= PROBE_INTERVAL_NANOS;
  }

  /** The majority's grants pace the renewals, so a slower coordinator must be skipped. */
  boolean acceptsExtraRenewal() {
    return sentRenewalCount - answeredRenewalCount < MAX_UNANSWERED_RENEWALS;
  }

  void sendRenewal(Renewal.Builder renewal, Consumer<Grant> callback) {
    long count = ++sentRenewalCount;
    call(
        CoordinatorMessage.newBuilder().setRenewal(renewal),
        reply -> {
          answeredRenewalCount = Math.max(answeredRenewalCount, count);
          callback.accept(reply.getGrant());
        });
  }

  /** {@code callback} is not called if the request or its reply is lost. */
  void call(CoordinatorMessage.Builder request, Consumer<CoordinatorMessage> callback) {
    lastCallNanos = loop.getMonotonicNanos();
    calls.put(++lastCallId, new Call(lastCallNanos, callback));
    send(Envelope.newBuilder().setCallId(lastCallId).setCoordinator(request));
  }

  void send(Envelope.Builder envelope) {
    if (connection == null) {
      connection = network.connect(address, this);
    }
    connection.send(envelope.build());
  }

  @Override
  public void onMessage(Connection source, Envelope envelope) {
    silentNanos = 0;
    if (envelope.getReplyTo() == 0) {
      pushHandler.accept(envelope.getCoordinator());
      return;
    }
    Call call = calls.remove(envelope.getReplyTo());
    if (call != null) {
      lastAnsweredCall = call;
      call.callback.accept(envelope.getCoordinator());
    }
  }

  @Override
  public void onClose(Connection closed) {
    if (closed.equals(connection)) {
      connection = null;
    }
  }
}
