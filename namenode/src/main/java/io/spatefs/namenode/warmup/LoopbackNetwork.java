package io.spatefs.namenode.warmup;

import io.spatefs.protocol.Messages;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Envelope;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A network inside one event loop. It encodes and parses every message, as sockets would. */
final class LoopbackNetwork implements Network {
  private final EventLoop loop;
  private final Principal principal;
  private final Map<String, Handler> listeners = new HashMap<>();

  LoopbackNetwork(EventLoop loop, Principal principal) {
    this.loop = loop;
    this.principal = principal;
  }

  @Override
  public Connection connect(String address, Handler handler) {
    Endpoint acceptor = new Endpoint(Objects.requireNonNull(listeners.get(address)));
    Endpoint initiator = new Endpoint(handler);
    initiator.peer = acceptor;
    acceptor.peer = initiator;
    loop.execute(() -> acceptor.handler.onAccept(acceptor));
    return initiator;
  }

  @Override
  public void listen(String address, Handler handler) {
    listeners.put(address, handler);
  }

  private final class Endpoint implements Connection {
    private final Handler handler;
    private @Nullable Endpoint peer;

    Endpoint(Handler handler) {
      this.handler = handler;
    }

    @Override
    public void send(Envelope envelope) {
      Envelope parsed = Messages.parse(Envelope.parser(), envelope.toByteString());
      Endpoint receiver = Objects.requireNonNull(peer);
      loop.execute(() -> receiver.handler.onMessage(receiver, parsed));
    }

    @Override
    public Principal getPrincipal() {
      return principal;
    }

    @Override
    public void close() {}
  }
}
