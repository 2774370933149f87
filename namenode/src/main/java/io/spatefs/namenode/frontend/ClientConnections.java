package io.spatefs.namenode.frontend;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.ClientReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Caps this instance's client connections, and moves light clients as the fleet changes. */
public final class ClientConnections {
  /** A new instance gets its connections over as long a time as its partitions. */
  private static final long JOIN_SPREAD_NANOS = Duration.ofSeconds(10).toNanos();

  /** Ends within the 3 s for which an instance without partitions keeps relaying. */
  private static final long RETIREMENT_SPREAD_NANOS = Duration.ofMillis(1_200).toNanos();

  /** An instance whose lease lapsed for less than this gets its partitions back. */
  private static final long MIN_MOVE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Environment environment;
  private final FleetView fleet;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<Connection, Move> pendingMoves = new HashMap<>();

  /** The addresses of the instances that have partitions assigned. */
  private List<String> activeAddresses = List.of();

  private boolean retired;
  private long retirementNanos;

  private record Move(String address, long dueNanos) {}

  public ClientConnections(Environment environment, FleetView fleet) {
    this.environment = environment;
    this.fleet = fleet;
  }

  public int getCount() {
    return connections.size();
  }

  /** Closes a user's connection past the cap. Servers' connections are not counted. */
  public void add(Connection connection) {
    if (connection.getPrincipal().server()) {
      return;
    }
    if (connections.size() < environment.options().maxClientConnections()) {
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
    activeAddresses = fleet.getRouting().getOwnerAddresses();
    long nowNanos = environment.loop().getMonotonicNanos();
    if (retired != (!activeAddresses.isEmpty() && !activeAddresses.contains(fleet.getAddress()))) {
      retired = !retired;
      retirementNanos = nowNanos;
      pendingMoves.clear();
    }
    List<String> added =
        activeAddresses.stream()
            .filter(address -> !previous.contains(address) && !address.equals(fleet.getAddress()))
            .toList();
    if (!added.isEmpty() && !retired) {
      for (Connection connection : connections) {
        int index = environment.loop().getRandom().nextInt(activeAddresses.size());
        if (index < added.size()) {
          scheduleMove(connection, added.get(index), nowNanos, JOIN_SPREAD_NANOS);
        }
      }
    }
  }

  /** Names a standby to a relayed client, and asks it to move {@code connection} if it should. */
  public void addAdvice(Connection connection, ClientReply.Builder reply) {
    if (reply.getRoutingVersion() != 0 && activeAddresses.size() > 1) {
      String address =
          activeAddresses.get(environment.loop().getRandom().nextInt(activeAddresses.size() - 1));
      reply.setFallbackAddress(
          address.equals(fleet.getAddress()) ? activeAddresses.getLast() : address);
    }
    Move move = pendingMoves.isEmpty() ? null : pendingMoves.get(connection);
    if (move == null && retired) {
      String address =
          fleet.getRouting().sampleOwnerAddresses(1, environment.loop().getRandom()).getFirst();
      move = scheduleMove(connection, address, retirementNanos, RETIREMENT_SPREAD_NANOS);
    }
    if (move != null && environment.loop().getMonotonicNanos() - move.dueNanos >= 0) {
      pendingMoves.remove(connection);
      if (activeAddresses.contains(move.address)) {
        reply.setReconnectAddress(move.address);
      }
    }
  }

  /** Moves are spread over time, because simultaneous handshakes would stall their receiver. */
  private Move scheduleMove(
      Connection connection, String address, long startNanos, long spreadNanos) {
    long delayNanos = MIN_MOVE_DELAY_NANOS + environment.loop().getRandom().nextLong(spreadNanos);
    Move move = new Move(address, startNanos + delayNanos);
    pendingMoves.put(connection, move);
    return move;
  }
}
