package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeRemovalTest {
  @Test
  void storeShrinksToThreeNodesUnderLoad(@TempDir Path directory) throws IOException {
    try (var cluster =
        new TestCluster(
            directory, 5, "partition.count=" + CommitLoad.PARTITION_COUNT, "store.shard.count=6")) {
      cluster.startInProcess(0, 1, 2, 3, 4);
      cluster.waitUntil(StoreStatus::isHealthy);
      CommitLoad load = new CommitLoad(cluster);
      ReplicaMover mover = new ReplicaMover(cluster.getAdmin(), _ -> {});

      mover.removeNode(cluster.getAddress(0));
      mover.removeNode(cluster.getAddress(0));
      assertThatThrownBy(() -> mover.removeNode(cluster.getAddress(5)))
          .hasMessageContaining("no shard has a replica");
      cluster.stopNodes(0, 3);
      mover.removeNode(cluster.getAddress(3));
      assertThatThrownBy(() -> mover.removeNode(cluster.getAddress(1)))
          .hasMessageContaining("needs 3 replicas");

      assertThat(
              cluster.getAdmin().getStatus().shards().stream()
                  .collect(
                      Collectors.groupingBy(
                          shard -> shard.getVoterAddresses().getFirst(), Collectors.counting()))
                  .values())
          .containsExactly(2L, 2L, 2L);
      load.verifyReplicas();
    }
  }
}
