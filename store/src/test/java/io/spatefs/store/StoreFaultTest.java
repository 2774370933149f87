package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kills, freezes and restarts store processes under load. A failed test keeps their logs. */
class StoreFaultTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private TestCluster cluster;
  private CommitLoad load;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new TestCluster(
            directory,
            3,
            "partition.count=" + CommitLoad.PARTITION_COUNT,
            "store.shard.count=3",
            "store.snapshot.mib=1");
    cluster.startProcesses(0, 1, 2);
    cluster.waitUntilHealthy();
    load = new CommitLoad(cluster);
    load.awaitCommits(5);
  }

  @Test
  void survivesFrozenAndKilledLeaders() throws IOException {
    cluster.sendSignal(0, "STOP");
    assertThat(
            cluster.getStore().read(BlockingStore.createGet(0, 1, 5, "padding")).getValuesCount())
        .isOne();
    load.awaitCommits(5);
    cluster.sendSignal(0, "CONT");
    cluster.waitUntilHealthy();

    cluster.stopNodes(1);
    load.awaitCommits(5);
    cluster.startProcesses(1);
    load.verifyReplicas();
  }

  @Test
  void recoversFromSnapshotsAfterAllNodesAreKilled() throws IOException {
    load.setPaddingBytes(20_000);
    TestCluster.pollUntil(
        "a snapshot exists",
        () ->
            Arrays.stream(cluster.getDataDirectory(0).resolve("shard-0/snapshot").toFile().list())
                .anyMatch(name -> name.startsWith("snapshot_")));
    load.awaitCommits(5);
    cluster.stopNodes(0, 1, 2);
    cluster.startProcesses(0, 1, 2);
    load.verifyReplicas();
    assertThat(cluster.getLogFile(0)).content().contains("Shard 0: loaded the snapshot");
  }

  @Test
  void oldDiskDoesNotFormAQuorumWithALaggingReplica() throws IOException {
    Path oldDisk = directory.resolve("old-disk");
    cluster.stopNodes(1);
    TestCluster.runCommand("cp", "-R", cluster.getDataDirectory(1).toString(), oldDisk.toString());
    cluster.startProcesses(1);
    cluster.waitUntil(StoreStatus::isHealthy);

    commitWithoutNode2AndWipeNode1();
    Files.move(oldDisk, cluster.getDataDirectory(1));
    assertShardsWaitForNode0();
    load.verifyReplicas();
  }

  @Test
  void emptyDiskDoesNotFormAQuorumWithALaggingReplica() throws IOException {
    commitWithoutNode2AndWipeNode1();
    assertShardsWaitForNode0();
    // Node 0 has restarted, and the only other copy of its last commits is gone.
    cluster.waitUntilForcedRecoveryIsRequested(0);
    assertThat(cluster.getAdmin().getStatus().isAvailable()).isFalse();
    cluster.getAdmin().forceRecovery(cluster.getAddress(0));
    load.verifyReplicas();
  }

  /** Afterwards only node 0 has every acknowledged commit. */
  private void commitWithoutNode2AndWipeNode1() throws IOException {
    cluster.sendSignal(2, "STOP");
    load.awaitCommits(20);
    cluster.stopNodes(0, 1);
    DurableFiles.deleteDirectory(cluster.getDataDirectory(1));
  }

  private void assertShardsWaitForNode0() throws IOException {
    cluster.sendSignal(2, "CONT");
    cluster.startProcesses(1);
    assertStoreWaits();
    cluster.startProcesses(0);
  }

  /** Checks that two running nodes commit nothing, although node 2 keeps campaigning. */
  private void assertStoreWaits() {
    cluster.waitUntil(
        status ->
            status.nodes().size() == 2
                && status.nodes().values().stream()
                    .allMatch(node -> node.getIdentity().hasCluster())
                && status.nodes().values().stream()
                    .flatMap(node -> node.getReplicasList().stream())
                    .filter(replica -> replica.getRole() == ReplicaStatus.Role.RECOVERING)
                    .allMatch(replica -> replica.getDetail().contains(cluster.getAddress(0)))
                && status.shards().stream().allMatch(shard -> shard.findLeader().isEmpty()));
    long commitCount = load.getCommitCount();
    cluster.assertElectionsFail(2);
    assertThat(load.getCommitCount()).isEqualTo(commitCount);
    assertThat(
            cluster
                .executeOnNode(
                    cluster.getAddress(1), StoreOperation.newBuilder().setReadState(true))
                .hasRedirect())
        .isTrue();
  }

  @Test
  void forceRecoveredDiskServesAndTheDeadNodeIsReplaced() throws IOException {
    cluster.stopNodes(0, 1);
    cluster.startProcesses(1, 3);
    cluster.waitUntilForcedRecoveryIsRequested(1);
    assertStoreWaits();
    cluster.getAdmin().forceRecovery(cluster.getAddress(1));
    load.awaitCommits(5);

    new ReplicaMover(cluster.getAdmin(), _ -> {})
        .replaceNode(cluster.getAddress(0), cluster.getAddress(3));
    assertThat(
            cluster.waitUntilHealthy().shards().getFirst().findLeader().orElseThrow().getAddress())
        .isEqualTo(cluster.getAddress(3));
    load.verifyReplicas();
  }

  /** A file size limit fails writes as a full disk does, and needs no privilege. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void replicasStopOnWriteErrorsAndReturnWithoutARestart() throws IOException {
    setFileSizeLimit(0, "0");
    cluster.waitUntil(status -> status.describeProblems().toString().contains("File too large"));
    load.awaitCommits(5);
    setFileSizeLimit(1, "0");
    setFileSizeLimit(2, "0");
    cluster.waitUntil(
        status -> status.shards().stream().allMatch(shard -> shard.findLeader().isEmpty()));
    for (int node = 0; node < 3; node++) {
      setFileSizeLimit(node, "unlimited");
    }
    load.verifyReplicas();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void killedNodeRecoversBesideANodeThatCannotWrite() throws IOException {
    setFileSizeLimit(0, "0");
    cluster.waitUntil(
        status -> status.shards().stream().allMatch(shard -> shard.replicas().size() == 2));
    load.awaitCommits(5);
    cluster.stopNodes(1);
    cluster.startProcesses(1);
    load.awaitCommits(5);
    setFileSizeLimit(0, "unlimited");
    load.verifyReplicas();
  }

  private void setFileSizeLimit(int node, String limit) throws IOException {
    TestCluster.runCommand("prlimit", "--pid=" + cluster.getPid(node), "--fsize=" + limit + ":");
  }
}
