package io.spatefs.namenode.instance;

import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.RoutedInstance;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This instance's identity, and its role in the current routing table. */
public interface FleetView {
  long getInstanceId();

  String getAddress();

  /** Returns the current lease generation, which may be suspended, or null between two. */
  @Nullable LeaseId getGeneration();

  boolean hasValidLease();

  RoutingView getRouting();

  /** Returns whether the routing table lists an instance, as it does while that has a lease. */
  boolean isListed(long instanceId);

  List<RoutedInstance> getMonitoredPeers();

  boolean isAssigned(int partition);

  /** Returns whether the routing table makes this instance an owner or a read replica. */
  boolean hasAssignment();

  boolean isReadReplica(int partition);
}
