package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.testing.ExpectedFailure;
import io.spatefs.testing.TestPorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node answers its peers, but does not do its work. Node 0 is the preferred leader. */
class UnhealthyNodeTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;
  private CommitLoad load;

  @BeforeEach
  void startCluster() throws IOException {
    List<String> addresses = new ArrayList<>(TestPorts.findFreeAddresses(3));
    addresses.set(0, addresses.getFirst().replace("127.0.0.1", "localhost"));
    cluster =
        new TestCluster(
            directory,
            addresses,
            3,
            "store.shard.count=1",
            "partition.count=" + CommitLoad.PARTITION_COUNT);
    cluster.startInProcess(0, 1, 2);
    load = new CommitLoad(cluster);
    cluster.waitUntilHealthy();
  }

  private void waitUntilAnotherNodeLeads() {
    cluster.waitUntil(
        status ->
            status.isAvailable()
                && !status
                    .shards()
                    .getFirst()
                    .findLeader()
                    .orElseThrow()
                    .getAddress()
                    .equals(cluster.getAddress(0)));
  }

  @Test
  void followerWhoseWriteHangsIsReported() throws IOException {
    // Opening a FIFO blocks, so the vote of the next election is never stored.
    Path fifo = cluster.getDataDirectory(2).resolve("shard-0/vote/raft_meta.tmp");
    TestCluster.runCommand("mkfifo", fifo.toString());
    try {
      cluster.stopNodes(0);
      cluster.startInProcess(0);
      load.awaitCommits(5);
      assertThat(
              cluster.waitUntil(
                  status ->
                      status
                          .describeProblems()
                          .toString()
                          .contains(cluster.getAddress(2) + " is stalled")))
          .returns(false, StoreStatus::isHealthy);
    } finally {
      // The released write fails, and must not find the FIFO again.
      new RandomAccessFile(Files.move(fifo, directory.resolve("fifo")).toFile(), "rw").close();
    }
    load.verifyReplicas();
  }

  @Test
  void leaderWithAnOverdueReadHandsOverAndRedirects() {
    try (var _ = cluster.getInProcessNode(0).getDiskMonitor().startOperation()) {
      var read = StoreOperation.newBuilder().setRead(BlockingStore.createScan(0, 1, 1));
      TestCluster.pollUntil(
          "node 0 redirects reads",
          () -> cluster.executeOnNode(cluster.getAddress(0), read).hasRedirect());
      waitUntilAnotherNodeLeads();
      load.awaitCommits(5);
    }
    cluster.waitUntilHealthy();
    load.verifyReplicas();
  }

  @Test
  void leaderThatNoPeerCanConnectToHandsOver() throws IOException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
    List<String> options = List.of("-Xmx512m", "-Djdk.net.hosts.file=" + hostsFile);
    cluster.stopNodes(1);
    cluster.startProcess(1, options);
    cluster.waitUntil(StoreStatus::isHealthy);
    cluster.stopNodes(2);
    cluster.startProcess(2, options);
    cluster.waitUntilForcedRecoveryIsRequested(2);
    cluster.getAdmin().forceRecovery(cluster.getAddress(2));
    waitUntilAnotherNodeLeads();
    load.awaitCommits(5);
  }

  @Test
  @ExpectedFailure("a restarted replica waits for the lost node, although two replicas are up")
  void shardResumesWhenANodeRestartsAfterAnotherWasLost() {
    cluster.stopNodes(1);
    load.awaitCommits(100);
    cluster.stopNodes(0);
    cluster.startInProcess(0);
    cluster.getAdmin().waitUntil(StoreStatus::isAvailable, Duration.ofSeconds(3));
  }
}
