package io.spatefs.store.raft;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Sends the Raft requests of a node's replicas, over one connection per peer. Thread-safe. */
public final class RaftTransport {
  private static final long RECONNECT_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final RpcClient client;

  /** The time of the first failed call since the last reply, by address. */
  private final Map<String, Long> failingSinceNanos = new HashMap<>();

  public RaftTransport(EventLoop loop, Network network) {
    this.loop = loop;
    this.client = new RpcClient(loop, network);
  }

  EventLoop getLoop() {
    return loop;
  }

  void sendRequest(
      String address, RaftMessage request, Duration timeout, RpcClient.Callback callback) {
    Envelope.Builder envelope =
        Envelope.newBuilder().setStore(StoreMessage.newBuilder().setRaft(request));
    loop.execute(
        () ->
            client.call(
                address,
                envelope,
                timeout,
                reply -> {
                  if (reply == null) {
                    recordFailure(address);
                  } else {
                    failingSinceNanos.remove(address);
                  }
                  callback.onReply(reply);
                }));
  }

  /** Replaces a silent connection, which TCP would keep retrying with a growing backoff. */
  private void recordFailure(String address) {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - failingSinceNanos.computeIfAbsent(address, _ -> nowNanos)
        > RECONNECT_AFTER_NANOS) {
      failingSinceNanos.remove(address);
      client.disconnect(address);
    }
  }
}
