package io.spatefs.namenode.ownership;

import io.spatefs.protocol.wire.LoadReport;
import java.time.Duration;
import java.util.List;

/** Runs the checks for isolation (L6), and reports a change of their findings at once. */
public final class IsolationMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final Instance instance;
  private final PeerMonitor peers;
  private final StoreMonitor store;
  private List<Long> unreachablePeerIds = List.of();
  private boolean shardUnreachable;
  private boolean connected;

  public IsolationMonitor(Instance instance) {
    this.instance = instance;
    peers = new PeerMonitor(instance);
    store = new StoreMonitor(instance);
  }

  public void start() {
    instance.loop.scheduleRepeating(CHECK_INTERVAL, this::runChecks);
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
      instance.lease.expediteReport();
    }
  }
}
