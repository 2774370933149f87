package io.spatefs.store.server;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.StoreRequest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The network partition between a node and its clients that {@code spate chaos} injects. */
final class ClientPartition {
  private final EventLoop loop;
  private final Set<Connection> affectedConnections = new LinkedHashSet<>();
  private EventLoop.@Nullable Timer endTimer;

  ClientPartition(EventLoop loop) {
    this.loop = loop;
  }

  /** Replaces any earlier {@code duration}. */
  void startPartition(Duration duration) {
    if (endTimer != null) {
      endTimer.cancel();
    }
    endTimer = loop.schedule(duration, this::endPartition);
  }

  /** Returns whether {@code request} must be dropped. */
  boolean interceptRequest(Connection connection, StoreRequest request) {
    if (endTimer == null || request.getRelayed()) {
      return false;
    }
    affectedConnections.add(connection);
    return true;
  }

  /** A TCP connection that has lost a message does not continue. */
  private void endPartition() {
    endTimer = null;
    affectedConnections.forEach(Connection::close);
    affectedConnections.clear();
  }
}
