package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.protocol.wire.StoreSnapshot;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotSalvageTest {
  @Test
  void salvageKeepsWholeCommitsOfRowsThatAreNewerThanTheLog(@TempDir Path directory)
      throws IOException {
    try (var cluster =
        new TestCluster(
            directory,
            3,
            "store.shard.count=1",
            "store.snapshot.mib=1",
            "partition.count=" + CommitLoad.PARTITION_COUNT)) {
      cluster.startInProcess(0, 1, 2);
      BlockingStore store = cluster.getStore();
      IntStream.range(0, CommitLoad.PARTITION_COUNT)
          .forEach(partition -> store.claim(partition, 0, 1));
      cluster.waitUntilHealthy();
      var checkpointStarted = new CompletableFuture<Void>();
      var checkpointAllowed = new CompletableFuture<Void>();
      cluster
          .getInProcessNode(0)
          .setBeforeCheckpoint(
              () -> {
                checkpointStarted.complete(null);
                checkpointAllowed.join();
              });
      try {
        commitRows(store, 1, "x".repeat((1 << 20) / CommitLoad.PARTITION_COUNT + 1));
        assertThat(checkpointStarted).succeedsWithin(TestCluster.TIMEOUT);
        commitRows(store, 2, "");
        TestCluster.pollUntil(
            "node 0 has applied the commits",
            () -> scanRows(cluster, CommitLoad.PARTITION_COUNT - 1, 2).hasRows());
      } finally {
        checkpointAllowed.complete(null);
      }
      Path shardDirectory = cluster.getDataDirectory(0).resolve("shard-0");
      TestCluster.pollUntil("the snapshot is saved", () -> hasNewerRows(shardDirectory));
      cluster.stopNodes(0, 1, 2);
      // A replica that has just downloaded a snapshot has no later entry.
      DurableFiles.deleteDirectory(shardDirectory.resolve("log"));
      DurableFiles.deleteDirectory(cluster.getDataDirectory(1));
      DurableFiles.deleteDirectory(cluster.getDataDirectory(2));
      cluster.startInProcess(0, 1, 2);
      cluster.waitUntil(status -> status.describeProblems().toString().contains("salvage"));
      cluster.getAdmin().salvageShards(cluster.getAddress(0));
      cluster.waitUntilHealthy();

      for (int partition = 0; partition < CommitLoad.PARTITION_COUNT; partition++) {
        PartitionState state =
            cluster.getStore().claim(partition, MetadataStore.IMPOSSIBLE_EPOCH, 1);
        assertThat(state.getSequence()).isEqualTo(2);
        assertThat(scanRows(cluster, partition, 2).getRows().getKeysList())
            .containsExactly(BlockingStore.toBytes("1"), BlockingStore.toBytes("2"));
      }
    }
  }

  /** Adds one row to each partition. */
  private static void commitRows(BlockingStore store, long sequence, String value) {
    for (int partition = 0; partition < CommitLoad.PARTITION_COUNT; partition++) {
      assertThat(
              store.commit(
                  partition, 1, sequence, BlockingStore.createPut(Long.toString(sequence), value)))
          .isEqualTo(MetadataStore.CommitResult.DURABLE);
    }
  }

  private static StoreResult scanRows(TestCluster cluster, int partition, long minSequence) {
    return cluster.executeOnNode(
        cluster.getAddress(0),
        StoreOperation.newBuilder()
            .setPartition(partition)
            .setRead(BlockingStore.createScan(partition, 1, minSequence)));
  }

  private static boolean hasNewerRows(Path shardDirectory) {
    try {
      for (Path snapshot : MoreFiles.listFiles(shardDirectory.resolve("snapshot"))) {
        String name = snapshot.getFileName().toString();
        if (name.matches("snapshot_\\d+")) {
          try (var input =
              new GZIPInputStream(Files.newInputStream(snapshot.resolve("partitions.gz")))) {
            return StoreSnapshot.parseFrom(input).getReadableIndex()
                > Long.parseLong(name.substring("snapshot_".length()));
          }
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
