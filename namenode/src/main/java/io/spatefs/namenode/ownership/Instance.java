package io.spatefs.namenode.ownership;

import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.namenode.cache.MetadataCache;
import io.spatefs.namenode.coherence.Invalidator;
import io.spatefs.namenode.coherence.SharerRegistry;
import io.spatefs.namenode.commit.HybridClock;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.load.LoadMeter;
import io.spatefs.namenode.load.MonitoredStore;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.ReadReplicas;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingTable;
import io.spatefs.store.MetadataStore;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What every component of a namenode shares: identity, environment and current routing table. */
public final class Instance {
  public final EventLoop loop;
  public final RpcClient rpc;
  public final MonitoredStore store;
  public final Lease lease;
  public final NamenodeOptions options;
  public final long id;
  public final String address;
  public final HybridClock clock;
  public final LoadMeter meter;
  public final MetadataCache cache;
  public final SharerRegistry sharers;

  private RoutingView routing = new RoutingView(RoutingTable.getDefaultInstance());
  private final BitSet replicatedPartitions = new BitSet();
  private Map<Long, String> listedAddresses = Map.of();
  private @Nullable List<RoutedInstance> monitoredPeers;
  private @Nullable Holder generation;

  public Instance(
      EventLoop loop,
      Network network,
      MetadataStore store,
      Lease lease,
      NamenodeOptions options,
      long id,
      String address) {
    this.loop = loop;
    this.rpc = new RpcClient(loop, network);
    this.store = new MonitoredStore(store);
    this.lease = lease;
    this.options = options;
    this.id = id;
    this.address = address;
    this.clock = new HybridClock(lease::getFleetTimeMicros);
    this.meter = new LoadMeter(options.partitionCount());
    long sharerBytes = options.cacheBytes() / 8;
    this.cache =
        new MetadataCache(
            loop,
            options.partitionCount(),
            options.cacheBytes() - sharerBytes,
            options.nameScanSize());
    this.sharers =
        new SharerRegistry(
            loop,
            new Invalidator(loop, rpc, lease, id, this::isListed, options.maxDirectInvalidations()),
            meter,
            sharerBytes);
  }

  /** Returns the current lease generation, which may be suspended, or null between two. */
  public @Nullable Holder getGeneration() {
    return generation;
  }

  public void setGeneration(@Nullable Holder generation) {
    this.generation = generation;
  }

  public boolean hasValidLease() {
    return generation != null && lease.isValid();
  }

  public RoutingView getRouting() {
    return routing;
  }

  public void setRouting(RoutingTable table) {
    routing = new RoutingView(table);
    monitoredPeers = null;
    Map<Long, String> previous = listedAddresses;
    listedAddresses = new LinkedHashMap<>();
    table
        .getInstancesList()
        .forEach(routed -> listedAddresses.put(routed.getInstanceId(), routed.getAddress()));
    // This fails the calls to a frozen instance when it is replaced, so their timeouts can be long.
    previous.forEach(
        (instanceId, listedAddress) -> {
          if (!isListed(instanceId)) {
            rpc.failCalls(listedAddress);
          }
        });
    replicatedPartitions.clear();
    for (ReadReplicas replicas : table.getReadReplicasList()) {
      int partition = replicas.getPartition();
      replicatedPartitions.set(
          partition, routing.getReadReplicas(partition).stream().anyMatch(this::isSelf));
    }
  }

  /** Returns whether the routing table lists an instance, as it does while that has a lease. */
  public boolean isListed(long instanceId) {
    return listedAddresses.containsKey(instanceId);
  }

  List<RoutedInstance> getMonitoredPeers() {
    if (monitoredPeers == null) {
      monitoredPeers = routing.listMonitoredPeers(id, address);
    }
    return monitoredPeers;
  }

  /** A running peer answers at once, whatever its operations wait for. */
  public void pingPeer(String peerAddress, Duration timeout, RpcClient.Callback callback) {
    rpc.call(
        peerAddress,
        Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setPing(true)),
        timeout,
        callback);
  }

  public boolean isAssigned(int partition) {
    return isSelf(routing.getOwner(partition));
  }

  /** Returns whether the routing table makes this instance an owner or a read replica. */
  public boolean isGivenWork() {
    return !replicatedPartitions.isEmpty()
        || IntStream.range(0, options.partitionCount()).anyMatch(this::isAssigned);
  }

  public boolean isReadReplica(int partition) {
    return replicatedPartitions.get(partition);
  }

  private boolean isSelf(@Nullable RoutedInstance routed) {
    return routed != null && routed.getInstanceId() == id;
  }
}
