package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.Table;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One file of node 0 is damaged. The node must name the damage, and must not spread it. */
class DiskDamageTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;
  private final byte[] value = new byte[400_000];

  /** Saves two snapshots, because the log is truncated only up to the one before the last. */
  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new TestCluster(
            directory,
            3,
            "partition.count=2",
            "store.shard.count=1",
            "store.snapshot.mib=1",
            "store.rebuild.delay=1s");
    cluster.startInProcess(0, 1, 2);
    new Random(1).nextBytes(value);
    for (int partition = 0; partition < 2; partition++) {
      long index =
          cluster.waitUntilHealthy().shards().getFirst().getNewestReplica().getLastLogIndex();
      try (PartitionLoader loader = PartitionLoader.open(cluster.getAdmin(), partition)) {
        Stream.of("a", "b", "c")
            .map(BlockingStore::toBytes)
            .forEach(key -> loader.addRow(Table.NAMESPACE, key, ByteString.copyFrom(value)));
        loader.commitHeader(ByteString.EMPTY);
      }
      TestCluster.pollUntil("a snapshot is saved", () -> getSnapshotIndex() > index);
    }
  }

  private long getSnapshotIndex() {
    return Stream.of(cluster.getDataDirectory(0).resolve("shard-0/snapshot").toFile().list())
        .filter(name -> name.matches("snapshot_\\d+"))
        .mapToLong(name -> Long.parseLong(name.replace("snapshot_", "")))
        .max()
        .orElse(0);
  }

  private List<Path> listSnapshotFiles(String glob) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            cluster.getDataDirectory(0).resolve("shard-0/snapshot/snapshot_" + getSnapshotIndex()),
            glob)) {
      return ImmutableList.copyOf(files);
    }
  }

  private static void flipBit(Path file, ToIntFunction<String> offsetFinder) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offsetFinder.applyAsInt(new String(content, StandardCharsets.ISO_8859_1))] ^= 64;
    Files.write(file, content, StandardOpenOption.WRITE);
  }

  private void waitUntilFailed(String expectedText) {
    cluster.waitUntil(
        status ->
            status.describeProblems().stream()
                .anyMatch(
                    problem ->
                        problem.contains(cluster.getAddress(0) + " is FAILED")
                            && problem.contains(expectedText)));
  }

  @Test
  void truncatedRocksManifestIsDetected() throws IOException {
    cluster.stopNodes(0);
    Path file = listSnapshotFiles("MANIFEST-*").getFirst();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 20));
    cluster.startInProcess(0);
    waitUntilFailed(file.toString());
  }

  @Test
  void flippedSnapshotTermIsDetected() throws IOException {
    cluster.stopNodes(0, 1, 2);
    Path file = listSnapshotFiles("__raft_snapshot_meta").getFirst();
    // The term precedes the tag and the length of the first voter.
    flipBit(file, content -> content.indexOf("127.0.0.1") - 3);
    cluster.startInProcess(0, 1, 2);
    waitUntilFailed(file.toString());
    cluster.waitUntil(StoreStatus::isAvailable);
  }

  @Test
  void flippedIdentityIsDetected() throws IOException {
    cluster.stopNodes(0);
    Path file = cluster.getDataDirectory(0).resolve("identity");
    String address = cluster.getAddress(0);
    flipBit(file, content -> content.indexOf(address) + address.length() + 1);
    assertThatThrownBy(() -> cluster.startInProcess(0)).hasMessageContaining(file.toString());
  }

  private void corruptTableFiles() throws IOException {
    for (Path file : listSnapshotFiles("*.sst")) {
      flipBit(file, content -> content.length() / 2);
    }
  }

  private void assertRowsAreIntact(String address) {
    var read = StoreOperation.newBuilder().setRead(BlockingStore.createScan(0, 1, 1));
    TestCluster.pollUntil(
        "the new replica answers", () -> cluster.executeOnNode(address, read).hasRows());
    assertThat(cluster.executeOnNode(address, read).getRows().getValuesList())
        .hasSize(3)
        .containsOnly(ByteString.copyFrom(value));
  }

  @Test
  void corruptTableFileIsNotCopiedToANewReplica() throws IOException {
    cluster.waitUntilHealthy();
    corruptTableFiles();
    cluster.startInProcess(3);
    String target = cluster.getAddress(3);
    new ReplicaMover(cluster.getAdmin(), _ -> {}).replaceNode(cluster.getAddress(2), target);
    assertRowsAreIntact(target);
  }

  /**
   * If the leader failed, it would wait for the lost node, and leave the shard without a quorum.
   */
  @Test
  void rebuildCopiesFromTheFollowerOfADamagedLeader() throws IOException {
    cluster.waitUntilHealthy();
    cluster.stopNodes(2);
    corruptTableFiles();
    cluster.startInProcess(3);
    cluster.waitUntil(StoreStatus::isHealthy);
    assertRowsAreIntact(cluster.getAddress(3));
  }
}
