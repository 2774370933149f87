package io.spatefs.store;

import com.google.common.collect.Lists;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ShardRoute;
import io.spatefs.protocol.wire.StoreCluster;
import io.spatefs.protocol.wire.StoreIdentity;
import io.spatefs.protocol.wire.StoreMember;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Maps partitions to shards, and shards to the nodes of a new cluster. */
public record ShardLayout(int partitionCount, int shardCount) {
  public static final int REPLICA_COUNT = 3;

  public static ShardLayout fromSettings(Settings settings) {
    int partitionCount =
        settings.getInt(Setting.PARTITION_COUNT, 1, Partitioning.MAX_PARTITION_COUNT);
    return new ShardLayout(partitionCount, settings.getInt(Setting.SHARD_COUNT, 1, partitionCount));
  }

  public static ShardLayout fromIdentity(StoreIdentity identity) {
    return new ShardLayout(identity.getPartitionCount(), identity.getShardCount());
  }

  public int getShard(int partition) {
    return Partitioning.getRangeIndex(partition, partitionCount, shardCount);
  }

  /** Returns {@code partitionCount} for {@code shardCount}. */
  public int getFirstPartition(int shard) {
    return Partitioning.getRangeStart(shard, partitionCount, shardCount);
  }

  /** Returns a route that has only the partition range of {@code shard}. */
  public ShardRoute.Builder createRoute(int shard) {
    return ShardRoute.newBuilder()
        .setFirstPartition(getFirstPartition(shard))
        .setEndPartition(getFirstPartition(shard + 1));
  }

  /** Returns the initial replicas of {@code shard}, the preferred leader first. */
  public <T> List<T> selectInitialReplicas(int shard, List<T> nodes) {
    int firstIndex = Partitioning.getRangeIndex(shard, shardCount, nodes.size());
    return IntStream.range(0, Math.min(REPLICA_COUNT, nodes.size()))
        .mapToObj(offset -> nodes.get((firstIndex + offset) % nodes.size()))
        .toList();
  }

  /** Returns the replicas with which {@code cluster} has founded {@code shard}. */
  public List<StoreMember> getInitialReplicas(int shard, StoreCluster cluster) {
    return cluster.getInitialReplicaIndexesCount() == 0
        ? selectInitialReplicas(shard, cluster.getInitialMembersList())
        : Lists.partition(cluster.getInitialReplicaIndexesList(), REPLICA_COUNT).get(shard).stream()
            .map(cluster::getInitialMembers)
            .toList();
  }

  /**
   * Returns {@code StoreCluster.initial_replica_indexes}. They differ from {@link
   * #selectInitialReplicas}, which clients assume at first, only as far as {@code zones} require.
   */
  public List<Integer> placeInitialReplicas(List<String> addresses, Map<String, String> zones) {
    if (zones.isEmpty()) {
      return List.of();
    }
    var placement =
        new Placement(
            IntStream.range(0, shardCount)
                .mapToObj(shard -> selectInitialReplicas(shard, addresses))
                .toList(),
            zones);
    placement.planBalancing(addresses);
    placement.planLeaderChanges(addresses);
    return IntStream.range(0, shardCount)
        .boxed()
        .flatMap(shard -> placement.getVoters(shard).stream())
        .map(addresses::indexOf)
        .toList();
  }
}
