package io.spatefs.namenode.isolation;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.wire.RoutedInstance;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Pings a few peers, so that the assigner learns of an instance that its peers cannot reach (L6).
 */
final class PeerMonitor {
  private static final int MAX_UNANSWERED_PING_COUNT = 4;

  /** The first reply needs a connection, and a new instance has many to open and accept. */
  private static final int FIRST_CONTACT_PING_COUNT = 6;

  /** Covers all of those pings: a slow peer is not unreachable. */
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

  private final Environment environment;
  private final FleetView fleet;

  /** The number of pings since the last reply, by instance id. */
  private final Map<Long, Integer> unansweredCounts = new LinkedHashMap<>();

  private boolean connected;

  /** The checks since any peer's last reply. Unlike a peer's count, it outlasts a ring change. */
  private int silentCheckCount;

  PeerMonitor(Environment environment, FleetView fleet) {
    this.environment = environment;
    this.fleet = fleet;
  }

  /** Returns whether a monitored peer has ever answered. */
  boolean hasConnected() {
    return connected;
  }

  /** Called for each check. Returns the ids of the monitored peers that do not answer. */
  List<Long> pingPeers() {
    List<RoutedInstance> peers = fleet.getMonitoredPeers();
    List<Long> peerIds = peers.stream().map(RoutedInstance::getInstanceId).toList();
    unansweredCounts.keySet().retainAll(peerIds);
    peers.forEach(this::sendPing);
    if (peers.isEmpty()) {
      silentCheckCount = -FIRST_CONTACT_PING_COUNT;
    }
    if (connected && ++silentCheckCount > MAX_UNANSWERED_PING_COUNT) {
      return peerIds;
    }
    return peerIds.stream()
        .filter(peerId -> unansweredCounts.getOrDefault(peerId, 0) > MAX_UNANSWERED_PING_COUNT)
        .toList();
  }

  private void sendPing(RoutedInstance peer) {
    int initialCount =
        environment.rpc().isEstablished(peer.getAddress()) ? 0 : -FIRST_CONTACT_PING_COUNT;
    unansweredCounts.compute(
        peer.getInstanceId(), (_, count) -> (count == null ? initialCount : count) + 1);
    environment.pingPeer(
        peer.getAddress(),
        PING_TIMEOUT,
        reply -> {
          if (reply != null) {
            connected = true;
            silentCheckCount = 0;
            unansweredCounts.replace(peer.getInstanceId(), 0);
          }
        });
  }
}
