package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.disk.DurableFiles;
import io.spatefs.testing.TestPorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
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
        "the log is truncated",
        () -> !cluster.hasFirstLogSegment(0) && !cluster.hasFirstLogSegment(1));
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

  @Test
  void corruptReplicaStaysFailedUntilItIsReplaced() throws IOException {
    cluster = new TestCluster(directory, 3, "partition.count=2", "store.shard.count=2");
    cluster.startInProcess(0, 1, 2);
    cluster.waitUntilHealthy();
    byte[] value = new byte[200_000];
    new Random(1).nextBytes(value);
    loadTableFile(0, value);
    var readState = StoreOperation.newBuilder().setReadState(true);
    TestCluster.pollUntil(
        "the row is applied",
        () ->
            IntStream.range(0, 3)
                .mapToObj(cluster::getAddress)
                .allMatch(
                    node -> cluster.executeOnNode(node, readState).getState().getSequence() == 1));
    // With intact rows on a peer, the replica would be repaired.
    invertTableBytes(0, 1, 2);
    String address = cluster.getAddress(2);
    Path shardDirectory = cluster.getDataDirectory(2).resolve("shard-0");

    var read = StoreOperation.newBuilder().setRead(BlockingStore.createScan(0, 1, 1));
    assertThat(cluster.executeOnNode(address, read).hasRows()).isFalse();
    // Shard 1 fails later, twice, on a write error. Reopening it recreates its rows.
    Path otherRows = cluster.getDataDirectory(2).resolve("shard-1/rows");
    for (int round = 1; round <= 2; round++) {
      DurableFiles.deleteDirectory(otherRows);
      loadTableFile(1, value);
      long epoch = round;
      var otherRead =
          StoreOperation.newBuilder()
              .setPartition(1)
              .setRead(BlockingStore.createScan(1, epoch, 1));
      TestCluster.pollUntil(
          "shard 1 is reopened", () -> cluster.executeOnNode(address, otherRead).hasRows());
    }
    assertThat(cluster.waitUntil(status -> status.nodes().containsKey(address)).describeProblems())
        .anyMatch(problem -> problem.contains(".sst"));

    cluster.stopNodes(2);
    invertTableBytes(0, 1);
    DurableFiles.deleteDirectory(shardDirectory);
    cluster.startInProcess(2);
    TestCluster.pollUntil(
        "the replica has caught up", () -> cluster.executeOnNode(address, read).hasRows());
    assertThat(cluster.executeOnNode(address, read).getRows().getValuesList())
        .hasSize(3)
        .containsOnly(ByteString.copyFrom(value));
  }

  /** Damages the table file of shard 0 on each of {@code nodes}. A second call restores it. */
  private void invertTableBytes(int... nodes) throws IOException {
    for (int node : nodes) {
      Path rows = cluster.getDataDirectory(node).resolve("shard-0/rows");
      try (var tableFiles = Files.newDirectoryStream(rows, "*.sst");
          var file = new RandomAccessFile(tableFiles.iterator().next().toFile(), "rw")) {
        file.seek(file.length() / 2);
        long stored = file.readLong();
        file.seek(file.length() / 2);
        file.writeLong(~stored);
      }
    }
  }

  private void loadTableFile(int partition, byte[] value) {
    try (PartitionLoader loader = PartitionLoader.open(cluster.getAdmin(), partition)) {
      // Ingestion caches the first and the last block, so the test damages the one between them.
      for (String key : List.of("a", "b", "c")) {
        loader.addRow(Table.NAMESPACE, BlockingStore.toBytes(key), ByteString.copyFrom(value));
      }
      loader.commitHeader(ByteString.EMPTY);
    }
  }

  @Test
  void clientFollowsTheShardAfterEveryConfiguredNodeIsReplaced() throws IOException {
    CommitLoad load = startCluster(1);
    for (int node = 0; node < 3; node++) {
      replaceNode(node);
      load.awaitCommits(5);
    }
    cluster.stopNodes(3);
    load.awaitCommits(5);
    cluster.startInProcess(3);
    cluster.reconnectAdmin(4);
    load.verifyReplicas();
  }

  @Test
  void idleClientFollowsTheShardAfterEveryConfiguredNodeIsReplaced() throws IOException {
    CommitLoad load = startCluster(1);
    load.stopCommits();
    for (int node = 0; node < 3; node++) {
      replaceNode(node);
    }
    load.startCommits();
    load.awaitCommits(5);
    cluster.reconnectAdmin(4);
    load.verifyReplicas();
  }

  /** Moves the replicas of {@code node} to {@code node + 3}, and stops it. */
  private void replaceNode(int node) {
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
  }

  @Test
  void restartedNodeRecoversWhileItsLinkToOnePeerIsDown() throws IOException {
    List<String> addresses = new ArrayList<>(TestPorts.findFreeAddresses(3));
    addresses.set(1, addresses.get(1).replace("127.0.0.1", "localhost"));
    cluster =
        new TestCluster(
            directory,
            addresses,
            3,
            "partition.count=" + CommitLoad.PARTITION_COUNT,
            "store.shard.count=1");
    cluster.startInProcess(0, 1, 2);
    cluster.waitUntilHealthy();
    CommitLoad load = new CommitLoad(cluster);
    cluster.stopNodes(2);
    // Node 1 listens only on 127.0.0.1, so node 2 cannot connect to it.
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
    cluster.startProcess(2, List.of("-Xmx512m", "-Djdk.net.hosts.file=" + hostsFile));
    TestCluster.pollUntil(
        "node 2 has recovered",
        () ->
            cluster
                .executeOnNode(
                    cluster.getAddress(2), StoreOperation.newBuilder().setReadState(true))
                .hasState());
    load.verifyReplicas();
  }
}
