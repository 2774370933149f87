package io.spatefs.store;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.StoreReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Connections to other store nodes that one node relays. They share its connection. */
final class RelayChannels {
  private final EventLoop loop;
  private final Connection relay;
  private final Map<String, Channel> channelsByTarget = new LinkedHashMap<>();

  RelayChannels(EventLoop loop, Connection relay) {
    this.loop = loop;
    this.relay = relay;
  }

  /** There must be no open channel to {@code target}. */
  Connection openChannel(String target, Network.Handler handler) {
    Channel channel = new Channel(target, handler);
    channelsByTarget.put(target, channel);
    return channel;
  }

  /** Returns false if {@code envelope} is the relay's own message. */
  boolean deliverMessage(Envelope envelope) {
    StoreReply reply = envelope.getStore().getReply();
    if (reply.getRelayTarget().isEmpty()) {
      return false;
    }
    Channel channel = channelsByTarget.get(reply.getRelayTarget());
    if (channel != null && reply.getRelayFailed()) {
      channel.close();
    } else if (channel != null) {
      channel.handler.onMessage(channel, envelope);
    }
    return true;
  }

  void closeChannels() {
    List.copyOf(channelsByTarget.values()).forEach(Channel::close);
  }

  private final class Channel implements Connection {
    private final String target;
    private final Network.Handler handler;

    Channel(String target, Network.Handler handler) {
      this.target = target;
      this.handler = handler;
    }

    @Override
    public void send(Envelope envelope) {
      if (channelsByTarget.get(target) == this) {
        Envelope.Builder relayed = envelope.toBuilder();
        relayed.getStoreBuilder().getRequestBuilder().setRelayTarget(target);
        relay.send(relayed.build());
      }
    }

    @Override
    public Principal getPrincipal() {
      return relay.getPrincipal();
    }

    @Override
    public boolean isSameMachine() {
      return relay.isSameMachine();
    }

    @Override
    public void close() {
      if (channelsByTarget.remove(target, this)) {
        loop.execute(() -> handler.onClose(this));
      }
    }
  }
}
