package io.spatefs.integration;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.testing.TestPorts;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The coordinator and only namenode of light clients. It forwards their requests under one token,
 * and fails a chosen one as if that token had been refused and, by default, replaced at once.
 */
final class RefusingProxy implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final String address = TestPorts.findFreeAddresses(1).getFirst();
  private final String coordinatorAddress;
  private final NettyRuntime runtime;
  private final RpcClient rpc;
  private final AtomicInteger requestsUntilRefusal = new AtomicInteger();
  private volatile boolean persistent;
  private String namenodeAddress = "";

  RefusingProxy(Settings settings, Token token) throws IOException {
    coordinatorAddress = settings.getAddress(Setting.COORDINATOR_ADDRESSES, 0);
    runtime = NettyRuntime.createOperator(settings);
    rpc = new RpcClient(runtime, runtime.createNetwork(() -> token));
    runtime.runAndWait(() -> runtime.listen(address, this::handleRequest));
  }

  String getAddress() {
    return address;
  }

  /** Refuses the request that follows the next {@code forwardedCount} ones. */
  void scheduleRefusal(int forwardedCount) {
    requestsUntilRefusal.set(forwardedCount + 1);
  }

  /** Makes each refusal last until the next {@link #scheduleRefusal}, as an expiry does. */
  void makeRefusalsPersistent() {
    persistent = true;
  }

  /** Returns whether the scheduled refusal has happened. */
  boolean hasRefused() {
    return requestsUntilRefusal.get() <= 0;
  }

  private void handleRequest(Connection client, Envelope request) {
    // A retry is never refused, because its first attempt may have taken effect.
    boolean firstAttempt =
        request.hasClientRequest() && request.getClientRequest().getAttempt() <= 1;
    if (firstAttempt
        && (requestsUntilRefusal.decrementAndGet() == 0 || (persistent && hasRefused()))) {
      // After refused handshakes, the client core ends a call with this reply: it has no timestamp.
      ClientReply.Builder refusal =
          ClientReply.newBuilder().setStatus(Status.PERMISSION_DENIED).setMessage("token refused");
      client.reply(request.getCallId(), Envelope.newBuilder().setClientReply(refusal));
      return;
    }
    rpc.call(
        request.hasRoutingRequest() ? coordinatorAddress : namenodeAddress,
        request.toBuilder(),
        TIMEOUT,
        reply -> {
          if (reply == null) {
            client.close();
          } else {
            client.reply(request.getCallId(), replaceAddresses(reply.toBuilder()));
          }
        });
  }

  private Envelope.Builder replaceAddresses(Envelope.Builder reply) {
    if (reply.hasClientReply()) {
      reply.getClientReplyBuilder().clearFallbackAddress().clearReconnectAddress();
    } else if (reply.hasRoutingReply() && reply.getRoutingReply().getAddressesCount() > 0) {
      RoutingReply.Builder routing = reply.getRoutingReplyBuilder();
      namenodeAddress = routing.getAddresses(0);
      routing.clearTable().clearAddresses().addAddresses(address);
    }
    return reply;
  }

  @Override
  public void close() {
    runtime.close();
  }
}
