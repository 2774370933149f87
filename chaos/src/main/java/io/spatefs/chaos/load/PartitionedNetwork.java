package io.spatefs.chaos.load;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A client's network, whose links to chosen addresses can be partitioned. As with TCP, the messages
 * of both directions arrive afterwards, unless their connection has closed. Runs on the loop.
 */
final class PartitionedNetwork implements Network {
  private final Network network;

  /** The withheld events of each partitioned address, in order. */
  private final Map<String, List<Runnable>> withheldEvents = new HashMap<>();

  PartitionedNetwork(Network network) {
    this.network = network;
  }

  void setPartitioned(String address, boolean partitioned) {
    if (partitioned) {
      withheldEvents.putIfAbsent(address, new ArrayList<>());
    } else {
      Objects.requireNonNullElse(withheldEvents.remove(address), List.<Runnable>of())
          .forEach(Runnable::run);
    }
  }

  @Override
  public Connection connect(String address, Handler handler) {
    return new Link(address, handler);
  }

  @Override
  public void listen(String address, Handler handler) {
    network.listen(address, handler);
  }

  @Override
  public int getMaxRequestBytes() {
    return network.getMaxRequestBytes();
  }

  @Override
  public boolean hasConnectBacklog() {
    return network.hasConnectBacklog();
  }

  private final class Link implements Connection, Handler {
    private final String address;
    private final Handler handler;
    private final Connection connection;
    private boolean closed;

    Link(String address, Handler handler) {
      this.address = address;
      this.handler = handler;
      connection = network.connect(address, this);
    }

    private void runOrWithhold(Runnable event) {
      List<Runnable> events = withheldEvents.get(address);
      if (events == null) {
        event.run();
      } else {
        events.add(
            () -> {
              if (!closed) {
                event.run();
              }
            });
      }
    }

    @Override
    public void send(Envelope envelope) {
      runOrWithhold(() -> connection.send(envelope));
    }

    @Override
    public Principal getPrincipal() {
      return connection.getPrincipal();
    }

    @Override
    public boolean isAuthenticated() {
      return connection.isAuthenticated();
    }

    @Override
    public @Nullable String getRefusal() {
      return connection.getRefusal();
    }

    @Override
    public void close() {
      closed = true;
      connection.close();
    }

    @Override
    public void onHandshakeProgress(Connection source) {
      runOrWithhold(() -> handler.onHandshakeProgress(this));
    }

    @Override
    public void onMessage(Connection source, Envelope envelope) {
      runOrWithhold(() -> handler.onMessage(this, envelope));
    }

    @Override
    public void onClose(Connection source) {
      closed = true;
      handler.onClose(this);
    }
  }
}
