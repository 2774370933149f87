package io.spatefs.protocol;

import io.netty.util.collection.IntObjectHashMap;
import io.spatefs.protocol.wire.ReadReplicas;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingTable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link RoutingTable} decoded for lookup by partition. Immutable. */
public final class RoutingView {
  public static final int MONITORED_PEER_COUNT = 3;

  private final RoutingTable table;

  /** Per partition, 1 + the index of its owner in the table's instances, or 0. */
  private final char[] owners;

  private final IntObjectHashMap<List<RoutedInstance>> readReplicas = new IntObjectHashMap<>();

  public RoutingView(RoutingTable table) {
    this.table = table;
    owners = RoutingTables.decodeRuns(table.getRunLengthsList(), table.getRunOwnersList());
    for (ReadReplicas replicas : table.getReadReplicasList()) {
      readReplicas.put(
          replicas.getPartition(),
          replicas.getInstanceIndexesList().stream().map(table::getInstances).toList());
    }
  }

  public RoutingTable getTable() {
    return table;
  }

  /** Returns the listed instances that follow {@code instanceId} in the ring of instance ids. */
  public List<RoutedInstance> listMonitoredPeers(long instanceId) {
    return getTable().getInstancesList().stream()
        .filter(peer -> peer.getInstanceId() != instanceId)
        .sorted(
            Comparator.comparing(peer -> peer.getInstanceId() - instanceId, Long::compareUnsigned))
        .limit(MONITORED_PEER_COUNT)
        .toList();
  }

  public long getVersion() {
    return table.getVersion();
  }

  /** Returns null if {@code partition} is unassigned or outside the table. */
  public @Nullable RoutedInstance getOwner(int partition) {
    boolean assigned = partition >= 0 && partition < owners.length && owners[partition] != 0;
    return assigned ? table.getInstances(owners[partition] - 1) : null;
  }

  /** Returns the instances that serve reads of {@code partition} besides its owner. */
  public List<RoutedInstance> getReadReplicas(int partition) {
    List<RoutedInstance> replicas = readReplicas.get(partition);
    return replicas == null ? List.of() : replicas;
  }
}
