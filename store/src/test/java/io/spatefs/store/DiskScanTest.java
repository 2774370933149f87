package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.DiskScan;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.disk.DurableFiles;
import io.spatefs.store.raft.MessageFile;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files are damaged while the nodes run. Only the last two tests read the damaged rows. */
class DiskScanTest {
  private static final int VALUE_BYTES = 400_000;

  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;
  private final byte[] value = new byte[VALUE_BYTES];

  private void startCluster(String... settingLines) throws IOException {
    cluster =
        new TestCluster(
            directory,
            3,
            "partition.count=2",
            "store.shard.count=1",
            "store.snapshot.mib=1",
            String.join("\n", settingLines));
    cluster.startInProcess(0, 1, 2);
    cluster.waitUntilHealthy();
    new Random(1).nextBytes(value);
    try (PartitionLoader loader = PartitionLoader.open(cluster.getAdmin(), 0)) {
      Stream.of("a", "b", "c")
          .map(BlockingStore::toBytes)
          .forEach(key -> loader.addRow(Table.NAMESPACE, key, ByteString.copyFrom(value)));
      loader.commitHeader(ByteString.EMPTY);
    }
    for (int node = 0; node < 3; node++) {
      Path snapshots = cluster.getDataDirectory(node).resolve("shard-0/snapshot");
      TestCluster.pollUntil(
          "a snapshot is saved",
          () ->
              Stream.of(snapshots.toFile().list()).anyMatch(name -> name.startsWith("snapshot_")));
    }
  }

  private File findLargestFile(int node, String subdirectory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(node).resolve(subdirectory))) {
      return files
          .filter(path -> path.toString().endsWith(suffix))
          .map(Path::toFile)
          .max(Comparator.comparingLong(File::length))
          .orElseThrow();
    }
  }

  /** Flips a bit of the largest file in {@code subdirectory} whose name has {@code suffix}. */
  private void damageFile(int node, String subdirectory, String suffix) throws IOException {
    try (var file = new RandomAccessFile(findLargestFile(node, subdirectory, suffix), "rw")) {
      // The ingestion has put the first and the last row into the block cache.
      long offset = Math.min(VALUE_BYTES * 3 / 2, file.length() / 2);
      file.seek(offset);
      int original = file.read();
      file.seek(offset);
      file.write(original ^ 64);
    }
  }

  private DiskScan getScan(StoreStatus status, int node) {
    return status
        .nodes()
        .getOrDefault(cluster.getAddress(node), StoreNodeStatus.getDefaultInstance())
        .getScan();
  }

  /** Waits for a scan that began after this call, and has the expected result. */
  private StoreStatus waitForScan(int node, int expectedDamageCount) {
    Set<Long> endTimes = new HashSet<>();
    return cluster.waitUntil(
        status -> {
          DiskScan scan = getScan(status, node);
          endTimes.add(scan.getLastEndMillis());
          return endTimes.size() > 2
              && scan.getLastDamageCount() == expectedDamageCount
              && scan.getDamagesCount() == expectedDamageCount
              && status.isHealthy();
        });
  }

  private StoreResult readRows(int node) {
    return cluster.executeOnNode(
        cluster.getAddress(node),
        StoreOperation.newBuilder().setRead(BlockingStore.createScan(0, 1, 1)));
  }

  private void assertRowsAreIntact(int node) {
    TestCluster.pollUntil("node " + node + " answers", () -> readRows(node).hasRows());
    assertThat(readRows(node).getRows().getValuesList())
        .hasSize(3)
        .containsOnly(ByteString.copyFrom(value));
  }

  @Test
  void twoDamagedReplicasAreRepairedFromTheThird() throws IOException {
    startCluster("store.scan.interval=0s");

    damageFile(2, "shard-0/snapshot", ".sst");
    damageFile(1, "shard-0/snapshot", ".sst");
    waitForScan(1, 0);
    waitForScan(2, 0);

    cluster.stopNodes(0);
    for (int node = 1; node < 3; node++) {
      assertRowsAreIntact(node);
    }
  }

  @Test
  void shardWithoutAnIntactCopyKeepsAllReplicasInService() throws IOException {
    startCluster("store.scan.interval=1d");
    cluster.stopNodes(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      damageFile(node, "shard-0/snapshot", ".sst");
    }
    Files.writeString(
        cluster.getConfigFile(), "store.scan.interval=0s\n", StandardOpenOption.APPEND);

    cluster.startProcesses(0, 1, 2);

    waitForScan(0, 1);
    waitForScan(1, 1);
    assertThat(waitForScan(2, 1).describeProblems())
        .hasSize(3)
        .allMatch(line -> line.contains(".sst"));
    assertThat(cluster.getStore().claim(1, 0, 1).getEpoch()).isOne();
  }

  @Test
  void damagedLogAndVoteAreReportedUntilTheOperatorReplacesThem() throws IOException {
    startCluster("store.scan.interval=0s");

    damageFile(1, "shard-0/log", ".log");
    damageFile(1, "shard-0/vote", "raft_meta");

    assertThat(waitForScan(1, 2).describeProblems())
        .hasSize(2)
        .allMatch(line -> line.contains("delete its directory shard-0"));
    cluster.stopNodes(1);
    DurableFiles.deleteDirectory(cluster.getDataDirectory(1).resolve("shard-0"));
    cluster.startInProcess(1);
    assertThat(waitForScan(1, 0).hasDamagedFile()).isFalse();
  }

  @Test
  void scanOfABusyNodeFindsNothing() throws IOException {
    startCluster("store.scan.interval=0s", "store.scan.mib=1000");
    long epoch = cluster.getStore().claim(1, 0, 1).getEpoch();
    Mutation put =
        BlockingStore.createPut("key", "").toBuilder().setValue(ByteString.copyFrom(value)).build();
    Set<Long> endTimes = new HashSet<>();

    // Every third commit replaces the snapshot, and flushes a table file.
    for (long sequence = 1; endTimes.size() < 5; sequence++) {
      cluster.getStore().commit(1, epoch, sequence, put);
      DiskScan scan = getScan(cluster.getAdmin().getStatus(), 0);
      assertThat(scan.getLastDamageCount()).isZero();
      endTimes.add(scan.getLastEndMillis());
    }
  }

  @Test
  void scanResumesAfterARestart() throws IOException {
    startCluster("store.scan.interval=1d");
    cluster.stopNodes(1);
    damageFile(1, "shard-0/snapshot", ".sst");
    // The table files, whose names start with digits, precede this position.
    var position = DiskScan.File.newBuilder().setName("A");
    MessageFile.writeMessage(
        cluster.getDataDirectory(1).resolve("scan"),
        DiskScan.newBuilder().setPosition(position).setDamageCount(7).build());

    cluster.startInProcess(1);
    DiskScan resumed =
        getScan(cluster.waitUntil(status -> getScan(status, 1).getLastEndMillis() != 0), 1);
    cluster.stopNodes(1);
    cluster.startInProcess(1);

    assertThat(resumed.getLastDamageCount()).isEqualTo(7);
    assertThat(getScan(cluster.waitUntilHealthy(), 1)).isEqualTo(resumed);
  }

  @Test
  void replicaThatAReadHasFailedIsRepaired() throws IOException {
    startCluster("store.scan.interval=1d");

    assertReadCausesRepair(1);
  }

  @Test
  void sourceThatCannotReadItsSnapshotStaysInService() throws IOException {
    startCluster("store.scan.interval=1d");
    // The source of this repair saves a later snapshot, which the next repair can use as it is.
    assertReadCausesRepair(0);
    int source = getSnapshotIndex(1) > getSnapshotIndex(2) ? 1 : 2;
    Files.delete(findLargestFile(source, "shard-0/snapshot", ".sst").toPath());

    assertReadCausesRepair(3 - source);
  }

  private void assertReadCausesRepair(int node) throws IOException {
    long damagedIndex = getSnapshotIndex(node);
    damageFile(node, "shard-0/snapshot", ".sst");
    assertRowsAreIntact(node);
    cluster.waitUntilHealthy();
    assertThat(getSnapshotIndex(node)).isGreaterThan(damagedIndex);
  }

  private long getSnapshotIndex(int node) {
    return Stream.of(cluster.getDataDirectory(node).resolve("shard-0/snapshot").toFile().list())
        .filter(name -> name.matches("snapshot_\\d+"))
        .mapToLong(name -> Long.parseLong(name.substring("snapshot_".length())))
        .max()
        .orElseThrow();
  }
}
