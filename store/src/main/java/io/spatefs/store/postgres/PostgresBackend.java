package io.spatefs.store.postgres;

import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.ShardRoute;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreCluster;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.StatusPoller;
import io.spatefs.store.StoreStatus;
import io.spatefs.store.server.StoreBackend;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the store's protocol from PostgreSQL.
 *
 * <p>The leader of a shard is the first of its nodes that answers and reaches the server. That
 * keeps batches large, and affects speed only: nodes may disagree.
 */
final class PostgresBackend implements StoreBackend {
  private final ShardLayout layout;
  private final List<String> addresses;
  private final Map<String, String> zones;
  private final String address;
  private final List<PostgresShard> shards;
  private volatile @Nullable StoreStatus peerStatus;

  PostgresBackend(
      ShardLayout layout,
      List<String> addresses,
      Map<String, String> zones,
      String address,
      List<PostgresShard> shards) {
    this.layout = layout;
    this.addresses = addresses;
    this.zones = zones;
    this.address = address;
    this.shards = shards;
  }

  void pollPeers(StatusPoller poller) {
    peerStatus = poller.pollNodes(addresses, StoreAdminRequest.getDefaultInstance());
  }

  @Override
  public int getPartitionCount() {
    return layout.partitionCount();
  }

  @Override
  public void executeOperation(
      StoreOperation operation, Consumer<StoreResult.@Nullable Builder> callback) {
    int shard = layout.getShard(operation.getPartition());
    if (findLeader(shard).equals(address)) {
      shards.get(shard).submitCall(new Call(operation, callback));
    } else {
      callback.accept(null);
    }
  }

  @Override
  public ShardRoute getRoute(int partition) {
    int shard = layout.getShard(partition);
    return layout
        .createRoute(shard)
        .setLeader(findLeader(shard))
        .addAllReplicas(layout.selectInitialReplicas(shard, addresses))
        .build();
  }

  @Override
  public void handleAdminRequest(
      StoreAdminRequest request, Consumer<StoreNodeStatus.Builder> responder) {
    StoreNodeStatus.Builder status = StoreNodeStatus.newBuilder().putAllZones(zones);
    status
        .getIdentityBuilder()
        .setPartitionCount(layout.partitionCount())
        .setShardCount(layout.shardCount())
        .setMember(createMember(address))
        .setCluster(StoreCluster.getDefaultInstance());
    for (int shard = 0; shard < shards.size(); shard++) {
      status.addConfirmedCommits(shards.get(shard).getConfirmedCommits());
      List<String> nodes = layout.selectInitialReplicas(shard, addresses);
      if (nodes.contains(address)) {
        String failure = shards.get(shard).getFailure();
        String refusal = shards.get(shard).getWriteRefusal();
        ReplicaStatus.Role role =
            findLeader(shard).equals(address)
                ? ReplicaStatus.Role.LEADER
                : ReplicaStatus.Role.FOLLOWER;
        status
            .addReplicasBuilder()
            .setShard(shard)
            .setRole(failure.isEmpty() ? role : ReplicaStatus.Role.FAILED)
            .setDetail(failure.isEmpty() ? refusal : failure)
            .addAllVoters(nodes.stream().map(PostgresBackend::createMember).toList());
      }
    }
    responder.accept(status);
  }

  /** Defers only to a peer with the same list of nodes, because one with another may defer back. */
  private String findLeader(int shard) {
    StoreStatus status = peerStatus;
    List<String> nodes = layout.selectInitialReplicas(shard, addresses);
    List<StoreMember> voters = nodes.stream().map(PostgresBackend::createMember).toList();
    return nodes.stream()
        .filter(
            node ->
                status == null
                    || shard >= status.shards().size()
                    || status
                        .shards()
                        .get(shard)
                        .getReplica(createMember(node))
                        .getVotersList()
                        .equals(voters))
        .findFirst()
        .orElse("");
  }

  private static StoreMember createMember(String address) {
    return StoreMember.newBuilder().setAddress(address).build();
  }
}
