package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderHeartbeatTest {
  @Test
  void stalledReplicationCausesNoElection(@TempDir Path directory) throws IOException {
    try (var cluster =
        new TestCluster(
            directory,
            3,
            "partition.count=1",
            "store.shard.count=1",
            "store.election.timeout=1s")) {
      cluster.startInProcess(0, 1, 2);
      ShardView shard = cluster.waitUntilHealthy().shards().getFirst();
      long term = shard.getReplica(shard.findLeader().orElseThrow()).getTerm();
      cluster.getStore().claim(0, 0, 1);

      // The fault lasts for two election timeouts, and the commit is queued behind it.
      cluster
          .getInProcessNode(0)
          .getReplicationLoop()
          .execute(() -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2)));
      assertThat(cluster.getStore().commit(0, 1, 1)).isEqualTo(MetadataStore.CommitResult.DURABLE);
      assertThat(cluster.getAdmin().getStatus().shards().getFirst().replicas().values())
          .extracting(ReplicaStatus::getTerm)
          .containsExactly(term, term, term);
    }
  }
}
