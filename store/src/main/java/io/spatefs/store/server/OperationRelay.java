package io.spatefs.store.server;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.StoreMessage;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreReply;
import io.spatefs.protocol.wire.StoreRequest;
import io.spatefs.protocol.wire.StoreResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Forwards the operations of clients that cannot reach another store node. All clients share one
 * connection to that node, so a large fleet causes no burst of handshakes.
 */
final class OperationRelay {
  /** A connection without a message for this long is unused or broken, and is closed. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Network network;
  private final Map<String, Target> targets = new HashMap<>();
  private long lastOperationId;

  private record Origin(Connection client, long operationId) {}

  OperationRelay(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  void forwardRequest(Connection client, StoreRequest request) {
    Target target = targets.computeIfAbsent(request.getRelayTarget(), Target::new);
    StoreRequest.Builder forwarded = request.toBuilder().clearRelayTarget().setRelayed(true);
    for (StoreOperation.Builder operation : forwarded.getOperationsBuilderList()) {
      target.origins.put(++lastOperationId, new Origin(client, operation.getId()));
      operation.setId(lastOperationId);
    }
    target.connection.send(
        Envelope.newBuilder().setStore(StoreMessage.newBuilder().setRequest(forwarded)).build());
  }

  static void sendFailure(Connection client, String targetAddress) {
    sendReply(client, targetAddress, StoreReply.newBuilder().setRelayFailed(true));
  }

  private static void sendReply(Connection client, String targetAddress, StoreReply.Builder reply) {
    client.send(
        Envelope.newBuilder()
            .setStore(StoreMessage.newBuilder().setReply(reply.setRelayTarget(targetAddress)))
            .build());
  }

  private final class Target implements Network.Handler {
    private final String address;
    private final Connection connection;

    /** By the id under which each unanswered operation was forwarded. */
    private final Map<Long, Origin> origins = new LinkedHashMap<>();

    private boolean messageReceived;

    Target(String address) {
      this.address = address;
      connection = network.connect(address, this);
      loop.schedule(IDLE_TIMEOUT, this::closeIfIdle);
    }

    private void closeIfIdle() {
      if (messageReceived) {
        messageReceived = false;
        loop.schedule(IDLE_TIMEOUT, this::closeIfIdle);
      } else {
        connection.close();
      }
    }

    @Override
    public void onMessage(Connection source, Envelope envelope) {
      messageReceived = true;
      Map<Connection, StoreReply.Builder> replies = new LinkedHashMap<>();
      for (StoreResult result : envelope.getStore().getReply().getResultsList()) {
        Origin origin =
            result.getHasMore() ? origins.get(result.getId()) : origins.remove(result.getId());
        if (origin != null) {
          replies
              .computeIfAbsent(origin.client, _ -> StoreReply.newBuilder())
              .addResults(result.toBuilder().setId(origin.operationId));
        }
      }
      replies.forEach((client, reply) -> sendReply(client, address, reply));
    }

    @Override
    public void onClose(Connection closed) {
      targets.remove(address, this);
      origins.values().stream()
          .map(Origin::client)
          .distinct()
          .forEach(client -> sendFailure(client, address));
    }
  }
}
