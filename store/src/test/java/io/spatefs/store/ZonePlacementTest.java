package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZonePlacementTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  private ReplicaMover createCluster() throws IOException {
    cluster =
        new TestCluster(
            directory, 4, "partition.count=" + CommitLoad.PARTITION_COUNT, "store.shard.count=4");
    return new ReplicaMover(cluster.getAdmin(), _ -> {});
  }

  private long countSeparatedShards() {
    StoreStatus status = cluster.waitUntil(StoreStatus::isHealthy);
    return status.shards().stream()
        .filter(
            shard ->
                shard.getVoterAddresses().stream().map(status.getZones()::get).distinct().count()
                    == 3)
        .count();
  }

  @Test
  void replicasStayInDifferentZones() throws IOException {
    ReplicaMover mover = createCluster();
    cluster.setZones("aabcbc");
    assertThatThrownBy(() -> cluster.startInProcess(6)).hasMessageContaining("zones has no entry");
    assertThat(cluster.getDataDirectory(6)).doesNotExist();
    cluster.startInProcess(0, 1, 2, 3, 4, 5);
    assertThat(countSeparatedShards()).isEqualTo(4);
    CommitLoad load = new CommitLoad(cluster);

    assertThatThrownBy(() -> mover.removeNode(cluster.getAddress(2))).hasMessageContaining("zone");
    mover.addNode(cluster.getAddress(4));
    assertThat(countSeparatedShards()).isEqualTo(4);
    mover.removeNode(cluster.getAddress(0));
    assertThat(countSeparatedShards()).isEqualTo(4);

    cluster.stopNodes(3);
    assertThatThrownBy(() -> mover.replaceNode(cluster.getAddress(3), cluster.getAddress(0)))
        .hasMessageContaining("is in zone a");
    mover.replaceNode(cluster.getAddress(3), cluster.getAddress(5));
    mover.rebalanceNodes();

    assertThat(countSeparatedShards()).isEqualTo(4);
    assertThat(cluster.getAdmin().getStatus().shards())
        .as("a removed node that still runs gets no replica")
        .noneMatch(shard -> shard.getVoterAddresses().contains(cluster.getAddress(0)));
    load.verifyReplicas();
  }

  @Test
  void existingStoreIsGivenZonesUnderLoad() throws IOException {
    ReplicaMover mover = createCluster();
    cluster.startInProcess(0, 1, 2, 3);
    cluster.waitUntil(StoreStatus::isHealthy);
    CommitLoad load = new CommitLoad(cluster);

    cluster.setZones("aabc");
    for (int node = 0; node < 4; node++) {
      if (node > 0) {
        assertThatThrownBy(mover::rebalanceNodes).hasMessageContaining("has no zone");
      }
      cluster.stopNodes(node);
      cluster.startInProcess(node);
      cluster.waitUntil(StoreStatus::isHealthy);
    }
    assertThat(countSeparatedShards()).isEqualTo(2);
    mover.rebalanceNodes();

    assertThat(countSeparatedShards()).isEqualTo(4);
    load.verifyReplicas();
  }
}
