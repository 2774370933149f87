package io.spatefs.namenode.isolation;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.wire.LoadReport;
import java.time.Duration;
import java.util.List;

/** Runs the checks for isolation (L6), and reports a change of their findings at once. */
public final class IsolationMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final Environment environment;

  private final PeerMonitor peers;
  private final StoreMonitor store;
  private List<Long> unreachablePeerIds = List.of();
  private boolean shardUnreachable;
  private boolean connected;

  public IsolationMonitor(Environment environment, FleetView fleet) {
    this.environment = environment;

    peers = new PeerMonitor(environment, fleet);
    store = new StoreMonitor(environment, fleet);
  }

  public void start() {
    environment.loop().scheduleRepeating(CHECK_INTERVAL, this::runChecks);
  }

  /** Probes the shard of {@code partition} for a peer. */
  public void handleProbeRequest(int partition, Runnable onSuccess) {
    store.handleProbeRequest(partition, onSuccess);
  }

  public LoadReport.Builder addFindings(LoadReport.Builder report) {
    return report
        .setShardUnreachable(shardUnreachable)
        .setUnconnected(!connected)
        .addAllUnreachablePeerIds(unreachablePeerIds);
  }

  private void runChecks() {
    boolean newShardUnreachable = store.detectUnreachableShard();
    List<Long> newPeerIds = peers.pingPeers();
    if (newShardUnreachable != shardUnreachable
        || !newPeerIds.equals(unreachablePeerIds)
        || peers.hasConnected() != connected) {
      connected = peers.hasConnected();
      shardUnreachable = newShardUnreachable;
      unreachablePeerIds = newPeerIds;
      environment.lease().expediteReport();
    }
  }
}
