package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.disk.DurableFiles;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotDownloadTest {
  private static final int PARTITION_COUNT = 24;
  private static final int VALUE_BYTES = 2 << 20;
  private static final int FILES_BETWEEN_PAUSES = 6;
  private static final Duration PAUSE_DURATION = Duration.ofMillis(1_500);
  private static final int JOINING_NODE = 2;

  @Test
  void joiningNodeKeepsDownloadedFilesAcrossPauses(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            directory,
            3,
            "partition.count=" + PARTITION_COUNT,
            "store.shard.count=1",
            "store.snapshot.mib=1")) {
      cluster.startInProcess(0, 1, 2);
      cluster.waitUntilHealthy();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        loadTableFile(cluster, partition);
      }
      // The log is truncated only up to the snapshot before the last.
      for (int round = 0; round < 2; round++) {
        File snapshots = cluster.getDataDirectory(0).resolve("shard-0/snapshot").toFile();
        long index =
            cluster.waitUntilHealthy().shards().getFirst().getNewestReplica().getLastLogIndex();
        loadTableFile(cluster, 0);
        TestCluster.pollUntil(
            "a snapshot is past log index " + index,
            () ->
                Arrays.stream(snapshots.list())
                    .anyMatch(
                        name ->
                            name.matches("snapshot_\\d+")
                                && Long.parseLong(name.replace("snapshot_", "")) > index));
      }
      cluster.stopNodes(JOINING_NODE);
      DurableFiles.deleteDirectory(cluster.getDataDirectory(JOINING_NODE));
      cluster.startProcesses(JOINING_NODE);

      pauseUntilInstalled(cluster);

      cluster.waitUntilHealthy();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        verifyRow(cluster, partition);
      }
    }
  }

  private static void pauseUntilInstalled(TestCluster cluster) throws Exception {
    File snapshots = cluster.getDataDirectory(JOINING_NODE).resolve("shard-0/snapshot").toFile();
    for (int pauseCount = 0; ; pauseCount++) {
      long resumeMillis = System.currentTimeMillis();
      TestCluster.pollUntil(
          "the download advances",
          () ->
              countFiles(snapshots, "snapshot_.*", 0) > 0
                  || countFiles(new File(snapshots, "temp"), ".*\\.sst", resumeMillis)
                      >= FILES_BETWEEN_PAUSES);
      if (countFiles(snapshots, "snapshot_.*", 0) > 0) {
        return;
      }
      assertThat(pauseCount).as("pauses of one download").isLessThan(PARTITION_COUNT / 2);
      cluster.sendSignal(JOINING_NODE, "STOP");
      Thread.sleep(PAUSE_DURATION);
      cluster.sendSignal(JOINING_NODE, "CONT");
    }
  }

  /** Counts the non-empty children of {@code directory}, which need not exist. */
  private static long countFiles(File directory, String namePattern, long minModifiedMillis) {
    File[] files =
        directory.listFiles(
            file ->
                file.getName().matches(namePattern)
                    && file.length() > 0
                    && file.lastModified() >= minModifiedMillis);
    return files == null ? 0 : files.length;
  }

  private static void loadTableFile(TestCluster cluster, int partition) {
    try (PartitionLoader loader = PartitionLoader.open(cluster.getAdmin(), partition)) {
      loader.addRow(Table.NAMESPACE, BlockingStore.toBytes("key"), createValue(partition));
      loader.commitHeader(ByteString.EMPTY);
    }
  }

  private static void verifyRow(TestCluster cluster, int partition) {
    var read =
        StoreOperation.newBuilder()
            .setPartition(partition)
            .setRead(
                Read.newBuilder()
                    .setPartition(partition)
                    .setEpoch(cluster.getAdmin().readState(partition).getEpoch())
                    .setKey(BlockingStore.toBytes("key")));
    String address = cluster.getAddress(JOINING_NODE);
    TestCluster.pollUntil(
        address + " has caught up", () -> cluster.executeOnNode(address, read).hasRows());
    assertThat(cluster.executeOnNode(address, read).getRows().getValuesList())
        .containsExactly(createValue(partition));
  }

  private static ByteString createValue(int partition) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(partition).nextBytes(value);
    return ByteString.copyFrom(value);
  }
}
