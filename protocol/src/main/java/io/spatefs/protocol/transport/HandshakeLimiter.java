package io.spatefs.protocol.transport;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds a runtime's unfinished handshakes with each address. Otherwise thousands of clients fill a
 * server's backlog, and it spends its time on sockets that they have already replaced. The newest
 * waiting connection goes first, as in {@link ConnectQueue}.
 */
final class HandshakeLimiter {
  static final int MAX_HANDSHAKES_PER_ADDRESS = 32;

  private record Attempt(NettyConnection connection, Runnable connect) {}

  private static final class Destination {
    final ArrayDeque<Attempt> waitingAttempts = new ArrayDeque<>();
    int handshakeCount;
  }

  private final Map<String, Destination> destinations = new HashMap<>();

  /** Runs {@code connect} once {@code address} has room, unless {@code connection} has closed. */
  void add(String address, NettyConnection connection, Runnable connect) {
    Destination destination = destinations.computeIfAbsent(address, key -> new Destination());
    destination.waitingAttempts.add(new Attempt(connection, connect));
    startAttempts(address, destination);
  }

  private void startAttempts(String address, Destination destination) {
    ArrayDeque<Attempt> attempts = destination.waitingAttempts;
    while (!attempts.isEmpty() && attempts.getFirst().connection.isClosed()) {
      attempts.removeFirst();
    }
    while (!attempts.isEmpty() && destination.handshakeCount < MAX_HANDSHAKES_PER_ADDRESS) {
      Attempt attempt = attempts.removeLast();
      if (!attempt.connection.isClosed()) {
        destination.handshakeCount++;
        attempt.connection.setHandshakeEndListener(
            () -> {
              destination.handshakeCount--;
              startAttempts(address, destination);
            });
        attempt.connect.run();
      }
    }
    if (destination.handshakeCount == 0) {
      destinations.remove(address);
    }
  }
}
