package io.spatefs.protocol;

import io.netty.util.collection.IntObjectHashMap;
import io.spatefs.protocol.wire.ReadReplicas;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.RoutingTable;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link RoutingTable} decoded for lookup by partition. Immutable. */
public final class RoutingView {
  public static final int MONITORED_PEER_COUNT = 3;
  private static final int MAX_ADDRESS_COUNT = 16;

  private final RoutingTable table;

  /** Per partition, 1 + the index of its owner in the table's instances, or 0. */
  private final char[] owners;

  /** Computed on first use, because clients never need it. */
  private @Nullable List<String> ownerAddresses;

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

  /**
   * Returns owners that follow {@code instanceId} in the ring of instance ids. Each is on another
   * host if possible, because a cut usually isolates a whole host. Instances without partitions may
   * not have connected yet, so they only fill a short ring.
   */
  public List<RoutedInstance> listMonitoredPeers(long instanceId, String address) {
    Set<String> owners = Set.copyOf(getOwnerAddresses());
    List<RoutedInstance> ring =
        getTable().getInstancesList().stream()
            .filter(peer -> peer.getInstanceId() != instanceId)
            .filter(
                peer -> owners.size() <= MONITORED_PEER_COUNT || owners.contains(peer.getAddress()))
            .sorted(
                Comparator.comparing(
                    peer -> peer.getInstanceId() - instanceId, Long::compareUnsigned))
            .toList();
    String ownHost = getHost(address);
    Set<String> usedHosts = new HashSet<>(Set.of(ownHost));
    Set<RoutedInstance> peers = new LinkedHashSet<>();
    for (Predicate<String> eligible :
        List.<Predicate<String>>of(usedHosts::add, host -> !host.equals(ownHost), host -> true)) {
      for (int index = 0; index < ring.size() && peers.size() < MONITORED_PEER_COUNT; index++) {
        if (eligible.test(getHost(ring.get(index).getAddress()))) {
          peers.add(ring.get(index));
        }
      }
    }
    return List.copyOf(peers);
  }

  /** Returns the part of {@code address} before its port; empty if it has no port. */
  public static String getHost(String address) {
    return address.substring(0, Math.max(0, address.lastIndexOf(':')));
  }

  public long getVersion() {
    return table.getVersion();
  }

  /** Returns the addresses of the instances that have partitions assigned. */
  public List<String> getOwnerAddresses() {
    if (ownerAddresses == null) {
      ownerAddresses =
          table.getRunOwnersList().stream()
              .filter(ownerNumber -> ownerNumber != 0)
              .distinct()
              .map(ownerNumber -> table.getInstances(ownerNumber - 1).getAddress())
              .toList();
    }
    return ownerAddresses;
  }

  /** Returns up to {@code count} distinct addresses of owners, in random order. */
  public List<String> sampleOwnerAddresses(int count, RandomGenerator random) {
    List<String> addresses = getOwnerAddresses();
    return Stream.generate(() -> random.nextInt(addresses.size()))
        .distinct()
        .limit(Math.min(count, addresses.size()))
        .map(addresses::get)
        .toList();
  }

  /** Answers a light client with addresses, and a direct client with the table if that is newer. */
  public RoutingReply answerRequest(
      RoutingRequest request, int partitionCount, long timestampMicros, RandomGenerator random) {
    RoutingReply.Builder reply =
        RoutingReply.newBuilder()
            .setPartitionCount(partitionCount)
            .setTimestampMicros(timestampMicros);
    int addressCount =
        (int) Math.min(Integer.toUnsignedLong(request.getAddressCount()), MAX_ADDRESS_COUNT);
    if (addressCount > 0) {
      reply.addAllAddresses(sampleOwnerAddresses(addressCount, random));
    } else if (getVersion() > request.getKnownVersion()) {
      reply.setTable(table);
    }
    return reply.build();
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
