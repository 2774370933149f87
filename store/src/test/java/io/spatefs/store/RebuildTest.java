package io.spatefs.store;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 is lost. Of the nodes without a replica, only node 4 is in a third zone. */
class RebuildTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  private void createCluster() throws IOException {
    createCluster(5);
  }

  /** {@code store.addresses} has only the first {@code listedNodeCount} nodes. */
  private void createCluster(int listedNodeCount) throws IOException {
    cluster =
        new TestCluster(
            directory,
            listedNodeCount,
            "partition.count=" + (CommitLoad.PARTITION_COUNT + 1),
            "store.shard.count=1",
            "store.snapshot.mib=1",
            "store.rebuild.delay=1s",
            "store.rebuild.rate.mib=1");
    cluster.setZones("abcad");
  }

  private void waitForVoters(int... nodes) {
    Set<String> expected =
        Arrays.stream(nodes).mapToObj(cluster::getAddress).collect(Collectors.toSet());
    cluster.waitUntil(
        status ->
            status.isHealthy()
                && expected.equals(Set.copyOf(status.shards().getFirst().getVoterAddresses())));
  }

  private void waitForDeletion(int node) {
    TestCluster.pollUntil(
        "node " + node + " has deleted its replica",
        () -> Files.notExists(cluster.getDataDirectory(node).resolve("shard-0")));
  }

  @Test
  void replicaIsRebuiltInAnotherZoneAndTheReturnedNodeIsUsedAgain() throws IOException {
    createCluster();
    cluster.startInProcess(0, 1, 2, 3, 4);
    cluster.waitUntilHealthy();
    CommitLoad load = new CommitLoad(cluster);

    cluster.stopNodes(2);
    waitForVoters(0, 1, 4);
    cluster.startInProcess(2);
    waitForDeletion(2);
    cluster.stopNodes(1);
    waitForVoters(0, 2, 4);

    load.verifyReplicas();
  }

  /** Loads rows that take {@code seconds} to copy, and that the log no longer has. */
  private CommitLoad startSlowRebuild(int seconds) {
    cluster.waitUntilHealthy();
    Random random = new Random(1);
    for (int index = 0; index < seconds; index++) {
      byte[] value = new byte[1 << 20];
      random.nextBytes(value);
      try (PartitionLoader loader =
          PartitionLoader.open(cluster.getAdmin(), CommitLoad.PARTITION_COUNT)) {
        loader.addRow(
            Table.NAMESPACE, BlockingStore.toBytes("key" + index), ByteString.copyFrom(value));
        loader.commitHeader(ByteString.EMPTY);
      }
    }
    CommitLoad load = new CommitLoad(cluster);
    load.setPaddingBytes(50_000);
    TestCluster.pollUntil(
        "the log is truncated",
        () -> !cluster.hasFirstLogSegment(0) && !cluster.hasFirstLogSegment(1));
    load.setPaddingBytes(0);
    cluster.stopNodes(2);
    TestCluster.pollUntil(
        "the copy has begun", () -> Files.exists(cluster.getDataDirectory(4).resolve("shard-0")));
    return load;
  }

  @ParameterizedTest(name = "emptyDisk={0}")
  @ValueSource(booleans = {false, true})
  void returningNodeEndsTheRebuild(boolean emptyDisk) throws IOException {
    createCluster();
    cluster.startInProcess(0, 1, 2, 3, 4);
    CommitLoad load = startSlowRebuild(40);

    if (emptyDisk) {
      DurableFiles.deleteDirectory(cluster.getDataDirectory(2));
    }
    cluster.startInProcess(2);

    waitForDeletion(4);
    waitForVoters(0, 1, 2);
    load.verifyReplicas();
  }

  @Test
  void rebuildOutlastsAPauseOfItsLeaderAndARestartOfItsTarget() throws IOException {
    createCluster();
    cluster.startProcesses(0);
    cluster.startInProcess(1, 2, 3, 4);
    CommitLoad load = startSlowRebuild(6);

    cluster.sendSignal(0, "STOP");
    cluster.waitUntil(status -> status.unreachableAddresses().contains(cluster.getAddress(0)));
    cluster.stopNodes(4);
    cluster.startInProcess(4);
    cluster.sendSignal(0, "CONT");

    waitForVoters(0, 1, 4);
    load.verifyReplicas();
  }

  @Test
  void statusShowsTheCopyToAnUnlistedNode() throws IOException {
    createCluster(3);
    cluster.startInProcess(0, 1, 2, 4);
    CommitLoad load = startSlowRebuild(20);

    String expected = "is being rebuilt on " + cluster.getAddress(4);
    cluster.waitUntil(status -> status.describeProblems().toString().contains(expected));
    load.stopCommits();
  }

  @Test
  void killedLeaderWaitsForTheLostNodeAndNothingVouches() throws IOException {
    createCluster();
    cluster.startProcesses(0);
    cluster.startInProcess(1, 2, 3, 4);
    CommitLoad load = startSlowRebuild(40);

    cluster.stopNodes(0);
    cluster.startInProcess(0);
    cluster.assertElectionsFail(1);
    cluster.startInProcess(2);

    waitForVoters(0, 1, 2);
    load.verifyReplicas();
  }
}
