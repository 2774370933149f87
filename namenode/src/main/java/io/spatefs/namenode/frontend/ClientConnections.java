package io.spatefs.namenode.frontend;

import io.spatefs.namenode.ownership.Instance;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.RoutingRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Caps this instance's client connections, and moves light clients as the fleet changes. */
public final class ClientConnections {
  private final Instance instance;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<Connection, String> pendingMoves = new HashMap<>();

  /** The addresses of the instances that have partitions assigned. */
  private List<String> activeAddresses = List.of();

  private boolean retired;

  public ClientConnections(Instance instance) {
    this.instance = instance;
  }

  public int getCount() {
    return connections.size();
  }

  /** Closes a user's connection past the cap. Servers' connections are not counted. */
  public void add(Connection connection) {
    if (connection.getPrincipal().server()) {
      return;
    }
    if (connections.size() < instance.options.maxClientConnections()) {
      connections.add(connection);
    } else {
      connection.close();
    }
  }

  public void remove(Connection connection) {
    connections.remove(connection);
    pendingMoves.remove(connection);
  }

  /** Offers each new instance its share of the connections. */
  public void onRoutingChange() {
    Set<String> previous = new HashSet<>(activeAddresses);
    activeAddresses = instance.getRouting().getOwnerAddresses();
    retired = !activeAddresses.isEmpty() && !activeAddresses.contains(instance.address);
    List<String> added =
        activeAddresses.stream()
            .filter(address -> !previous.contains(address) && !address.equals(instance.address))
            .toList();
    if (!added.isEmpty()) {
      for (Connection connection : connections) {
        int index = instance.loop.getRandom().nextInt(activeAddresses.size());
        if (index < added.size()) {
          pendingMoves.put(connection, added.get(index));
        }
      }
    }
  }

  /** Asks the client to move {@code connection}, if it should. */
  public void addReconnectAddress(Connection connection, ClientReply.Builder reply) {
    String address =
        retired
            ? instance.getRouting().sampleOwnerAddresses(1, instance.loop.getRandom()).getFirst()
            : pendingMoves.isEmpty() ? null : pendingMoves.remove(connection);
    if (address != null) {
      reply.setReconnectAddress(address);
    }
  }

  public RoutingReply answer(RoutingRequest request) {
    return instance
        .getRouting()
        .answerRequest(
            request,
            instance.options.partitionCount(),
            instance.clock.readMicros(),
            instance.loop.getRandom());
  }
}
