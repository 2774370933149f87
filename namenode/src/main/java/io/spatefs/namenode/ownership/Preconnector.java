package io.spatefs.namenode.ownership;

import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingTable;
import java.time.Duration;
import java.util.List;

/**
 * Opens connections before a takeover needs them. A new process's first handshakes take longer than
 * all other steps of a takeover together.
 */
public final class Preconnector {
  /** Peer links grow with the square of the fleet, so a larger one opens them on demand. */
  private static final int MAX_INSTANCE_COUNT = 64;

  private static final int MAX_DELAY_MILLIS = 500;

  /** Evenly spaced partitions, which reach every shard of a store with at most as many. */
  private static final int STORE_PROBE_COUNT = 32;

  private Preconnector() {}

  /**
   * Connects to the instances that {@code previous} omits, and to the store if it omits this one.
   */
  public static void connectToAddedInstances(Instance instance, RoutingTable previous) {
    List<RoutedInstance> listed = instance.getRouting().getTable().getInstancesList();
    if (listed.size() > MAX_INSTANCE_COUNT) {
      return;
    }
    for (RoutedInstance peer : listed) {
      if (previous.getInstancesList().contains(peer)) {
        continue;
      }
      if (peer.getInstanceId() == instance.id) {
        connectToStore(instance);
        // Loads the classes of both queries. A later listing then needs one round, not two.
        instance.lease.listHolders(_ -> {});
        instance.lease.expel(Holder.getDefaultInstance(), 0, () -> {});
      } else {
        instance.loop.schedule(
            Duration.ofMillis(instance.loop.getRandom().nextInt(MAX_DELAY_MILLIS)),
            () -> instance.pingPeer(peer.getAddress(), Duration.ofSeconds(1), _ -> {}));
      }
    }
  }

  private static void connectToStore(Instance instance) {
    int partitionCount = instance.options.partitionCount();
    int stride = Math.ceilDiv(partitionCount, STORE_PROBE_COUNT);
    for (int partition = 0; partition < partitionCount; partition += stride) {
      instance.store.readState(partition, _ -> {});
    }
  }
}
