package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  private CommitLoad startCluster(int shardCount) throws IOException {
    cluster =
        new TestCluster(
            directory,
            3,
            "partition.count=" + CommitLoad.PARTITION_COUNT,
            "store.shard.count=" + shardCount,
            "store.snapshot.mib=1");
    cluster.startInProcess(0, 1, 2);
    cluster.waitUntil(StoreStatus::isHealthy);
    return new CommitLoad(cluster);
  }

  @Test
  void addedNodeTakesAnEvenShare() throws IOException {
    CommitLoad load = startCluster(4);
    ReplicaMover mover = new ReplicaMover(cluster.getAdmin(), _ -> {});
    assertThatThrownBy(() -> mover.addNode(cluster.getAddress(3)))
        .hasMessageContaining("does not answer");
    assertThatThrownBy(() -> mover.replaceNode(cluster.getAddress(0), cluster.getAddress(1)))
        .hasMessageContaining("already has a replica");

    cluster.startInProcess(3);
    mover.addNode(cluster.getAddress(3));
    cluster.waitUntil(
        status -> status.nodes().values().stream().allMatch(node -> node.getReplicasCount() == 3));
    assertThat(cluster.waitUntilHealthy().shards())
        .extracting(ShardView::findLeader)
        .doesNotHaveDuplicates();
    load.verifyReplicas();
  }

  @Test
  void replicaBehindTheTruncatedLogInstallsASnapshot() throws IOException {
    CommitLoad load = startCluster(1);
    cluster.stopNodes(2);
    load.setPaddingBytes(50_000);
    TestCluster.pollUntil(
        "the log is truncated", () -> !hasFirstLogSegment(0) && !hasFirstLogSegment(1));
    load.setPaddingBytes(0);
    cluster.startInProcess(2);
    load.verifyReplicas();

    cluster.stopNodes(2);
    cluster.startInProcess(2);
    load.startCommits();
    load.verifyReplicas();
  }

  @Test
  void emptyDiskRejoinsUnderANewIdentity() throws IOException {
    CommitLoad load = startCluster(3);
    StoreMember oldIdentity =
        cluster.getAdmin().getStatus().findMember(cluster.getAddress(0)).orElseThrow();
    cluster.stopNodes(0);
    DurableFiles.deleteDirectory(cluster.getDataDirectory(0));
    cluster.startInProcess(0);
    assertThat(cluster.waitUntilHealthy().shards())
        .noneMatch(shard -> shard.getMembers().contains(oldIdentity));
    load.verifyReplicas();
  }

  private boolean hasFirstLogSegment(int node) {
    return Arrays.stream(cluster.getDataDirectory(node).resolve("shard-0/log").toFile().list())
        .anyMatch(name -> name.matches("0+1-\\w+\\.log"));
  }

  @Test
  void clientFollowsTheShardAfterEveryConfiguredNodeIsReplaced() throws IOException {
    CommitLoad load = startCluster(1);
    for (int node = 0; node < 3; node++) {
      cluster.startInProcess(node + 3);
      new ReplicaMover(cluster.getAdmin(), _ -> {})
          .replaceNode(cluster.getAddress(node), cluster.getAddress(node + 3));
      // A configured node still leads the operator to the shard after deleting its replica.
      String replaced = cluster.getAddress(node);
      cluster.waitUntil(
          status ->
              status.isHealthy()
                  && status.nodes().containsKey(replaced)
                  && status.nodes().get(replaced).getReplicasCount() == 0);
      cluster.stopNodes(node);
      load.awaitCommits(5);
    }
    cluster.stopNodes(3);
    load.awaitCommits(5);
    cluster.startInProcess(3);
    cluster.reconnectAdmin(4);
    load.verifyReplicas();
  }
}
