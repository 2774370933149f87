package io.spatefs.namenode.isolation;

import io.spatefs.namenode.health.PeerHealth;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.wire.LoadReport;
import io.spatefs.protocol.wire.RoutedInstance;
import java.util.List;

/** Runs the checks for isolation (L6), and reports a change of their findings at once. */
public final class IsolationMonitor {

  private final Environment environment;

  private final FleetView fleet;
  private final StoreMonitor store;
  private List<Long> unreachablePeerIds = List.of();
  private boolean shardUnreachable;
  private boolean connected;

  public IsolationMonitor(Environment environment, FleetView fleet) {
    this.environment = environment;

    this.fleet = fleet;
    store = new StoreMonitor(environment, fleet);
  }

  public void start() {
    environment.loop().scheduleRepeating(PeerHealth.CHECK_INTERVAL, this::runChecks);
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
    PeerHealth health = environment.health();
    List<RoutedInstance> monitored = fleet.getMonitoredPeers();
    health.runCheck(monitored.stream().map(RoutedInstance::getAddress).toList());
    List<Long> newPeerIds =
        monitored.stream()
            .filter(peer -> health.isReportable(peer.getAddress()))
            .map(RoutedInstance::getInstanceId)
            .toList();
    if (newShardUnreachable != shardUnreachable
        || !newPeerIds.equals(unreachablePeerIds)
        || health.hasConnected() != connected) {
      connected = health.hasConnected();
      shardUnreachable = newShardUnreachable;
      unreachablePeerIds = newPeerIds;
      environment.lease().expediteReport();
    }
  }
}
