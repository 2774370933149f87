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
    return new Endpoint(handler, Objects.requireNonNull(listeners.get(address)));
  }

  @Override
  public void listen(String address, Handler handler) {
    listeners.put(address, handler);
  }

  private final class Endpoint implements Connection {
    private final Handler local;
    private final Handler remote;

    Endpoint(Handler local, Handler remote) {
      this.local = local;
      this.remote = remote;
    }

    @Override
    public void send(Envelope envelope) {
      Envelope parsed = Messages.parse(Envelope.parser(), envelope.toByteString());
      loop.execute(
          () -> remote.onMessage(new Endpoint(/* local= */ remote, /* remote= */ local), parsed));
    }

    @Override
    public Principal getPrincipal() {
      return principal;
    }

    @Override
    public void close() {}
  }
}
