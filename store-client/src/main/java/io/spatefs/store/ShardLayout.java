package io.spatefs.store;

import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ShardRoute;
import io.spatefs.protocol.wire.StoreIdentity;
import java.util.List;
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
}
