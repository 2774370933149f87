package io.spatefs.namenode.isolation;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RoutedInstance;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a shard that only this instance cannot reach from one that is down or overloaded
 * (L6). While a store call is stalled, this instance and its peers send the shard the same probe.
 */
final class StoreMonitor {
  /** At one probe per check, this is longer than the store client needs to reconnect. */
  private static final int MIN_PEER_SUCCESS_COUNT = 4;

  private static final Duration PEER_PROBE_TIMEOUT = Duration.ofMillis(500);

  /** A store call cannot be cancelled, so probes for peers accumulate during an outage. */
  private static final int MAX_REQUESTED_PROBE_COUNT = 64;

  private final Environment environment;
  private final FleetView fleet;
  private @Nullable LocalProbe pendingProbe;
  private int requestedProbeCount;

  private static final class LocalProbe {
    final int partition;

    /** The number of peers' probes that began after this one and have completed. */
    int peerSuccessCount;

    LocalProbe(int partition) {
      this.partition = partition;
    }
  }

  StoreMonitor(Environment environment, FleetView fleet) {
    this.environment = environment;
    this.fleet = fleet;
  }

  /** Called for each check. Returns whether a shard answers peers but not this instance. */
  boolean detectUnreachableShard() {
    LocalProbe probe = pendingProbe;
    if (probe == null) {
      environment
          .store()
          .sampleStalledPartition()
          .ifPresent(partition -> requestPeerProbe(partition, () -> startLocalProbe(partition)));
      return false;
    }
    requestPeerProbe(probe.partition, () -> probe.peerSuccessCount++);
    return probe.peerSuccessCount >= MIN_PEER_SUCCESS_COUNT;
  }

  /** Probes for a peer. Past the bound on pending probes, the peer's call times out. */
  void handleProbeRequest(int partition, Runnable onSuccess) {
    if (requestedProbeCount < MAX_REQUESTED_PROBE_COUNT) {
      requestedProbeCount++;
      environment
          .store()
          .probeShard(
              partition,
              () -> {
                requestedProbeCount--;
                onSuccess.run();
              });
    }
  }

  private void startLocalProbe(int partition) {
    if (pendingProbe == null) {
      pendingProbe = new LocalProbe(partition);
      environment.store().probeShard(partition, () -> pendingProbe = null);
    }
  }

  private void requestPeerProbe(int partition, Runnable onSuccess) {
    List<RoutedInstance> peers = fleet.getMonitoredPeers();
    if (peers.isEmpty()) {
      return;
    }
    environment
        .rpc()
        .call(
            peers.get(environment.loop().getRandom().nextInt(peers.size())).getAddress(),
            Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setProbePartition(partition)),
            PEER_PROBE_TIMEOUT,
            reply -> {
              if (reply != null && reply.getPeer().hasPong()) {
                onSuccess.run();
              }
            });
  }
}
