package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.protocol.wire.StoreSnapshot;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      CommitLoad load = new CommitLoad(cluster);
      load.setPaddingBytes(10_000);
      Path shardDirectory = cluster.getDataDirectory(0).resolve("shard-0");
      while (true) {
        TestCluster.pollUntil("a snapshot has newer rows", () -> hasNewerRows(shardDirectory));
        load.stopCommits();
        cluster.stopNodes(0);
        if (hasNewerRows(shardDirectory)) {
          break;
        }
        cluster.startInProcess(0);
        load.startCommits();
      }
      cluster.stopNodes(1, 2);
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
        StoreResult result =
            cluster.executeOnNode(
                cluster.getAddress(0),
                StoreOperation.newBuilder()
                    .setPartition(partition)
                    .setRead(BlockingStore.createScan(partition, 1, state.getSequence())));
        // Each commit adds one row, and all overwrite the padding.
        assertThat(result.getRows().getKeysCount()).isEqualTo(state.getSequence() + 1);
      }
    }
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
    } catch (IOException _) {
      // A later snapshot has just replaced it.
      return false;
    }
  }
}
