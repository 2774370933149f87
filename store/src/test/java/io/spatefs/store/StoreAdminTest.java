package io.spatefs.store;

import static io.spatefs.store.BlockingStore.createCommit;
import static io.spatefs.store.BlockingStore.createPut;
import static io.spatefs.store.BlockingStore.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cuts, bulk load and bad requests. Tests share one store and use distinct partitions. */
class StoreAdminTest {
  @AutoClose private static TestCluster cluster;

  private final StoreAdmin admin = cluster.getAdmin();
  private final BlockingStore store = cluster.getStore();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3, "partition.count=30", "store.shard.count=3");
    cluster.startInProcess(0, 1, 2);
    cluster.waitUntilHealthy();
  }

  @Test
  void waitReportsWhyAllNodesRefuse(@TempDir Path directory) throws IOException {
    Path otherSecret = directory.resolve("other.secret");
    ClusterSecret.generate().write(otherSecret);
    try (var other = new StoreAdmin(cluster.getSettings().with(Setting.SECRET_FILE, otherSecret))) {
      assertThatThrownBy(() -> other.waitUntil(StoreStatus::isAvailable, TestCluster.TIMEOUT))
          .hasMessageContaining("belongs to another cluster");
    }
  }

  /** One writer visits the shards in turn, so at any instant their sequences form a staircase. */
  @Test
  void cutIsConsistentAcrossShardsUnderLoad() {
    List<Integer> partitions = List.of(0, 10, 20);
    partitions.forEach(partition -> store.claim(partition, 0, 1));
    AtomicLong completedRounds = new AtomicLong();
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (long sequence = 1; !stopped.get(); sequence++) {
                for (int partition : partitions) {
                  store.commit(partition, 1, sequence, createPut("key" + sequence, ""));
                }
                completedRounds.set(sequence);
              }
            });
    for (int i = 0; i < 50; i++) {
      long minSequence = completedRounds.get();
      try (StoreCut cut = admin.openCut()) {
        List<Long> sequences =
            partitions.stream().map(partition -> cut.readState(partition).getSequence()).toList();
        assertThat(sequences.reversed()).isSorted();
        assertThat(sequences.getLast())
            .isGreaterThanOrEqualTo(Math.max(minSequence, sequences.getFirst() - 1));
        assertThat(scanRows(cut, 0, Table.NAMESPACE)).hasSize(sequences.getFirst().intValue());
      }
    }
    stopped.set(true);
    writer.join();
  }

  @Test
  void abandonedHoldLapsesAndInvalidatesItsCut() {
    store.claim(1, 0, 1);
    StoreOperation.Builder step = StoreOperation.newBuilder().setPartition(1);
    long cutIndex =
        admin.executeOperation(step.clone().setCutStep(StoreOperation.CutStep.HOLD)).getCutIndex();
    assertThat(store.commit(1, 1, 1)).isEqualTo(MetadataStore.CommitResult.DURABLE);
    assertThatThrownBy(
            () ->
                admin.executeOperation(
                    step.setCutIndex(cutIndex).setCutStep(StoreOperation.CutStep.RESUME)))
        .hasMessageContaining("no longer valid");
  }

  @Test
  void attachedCutLastsUntilItsCreatorClosesIt() {
    store.claim(2, 0, 1);
    StoreCut cut = admin.openCut();
    store.commit(2, 1, 1);
    admin.attachCut(cut.getToken()).close();
    try (StoreCut attached = admin.attachCut(cut.getToken())) {
      assertThat(attached.readState(2).getSequence()).isZero();
      cut.close();
      assertThatThrownBy(
              () ->
                  TestCluster.pollUntil(
                      "the cut has expired", () -> attached.readState(2).getSequence() > 0))
          .isInstanceOf(StoreException.class)
          .hasMessageContaining("expired");
    }
    assertThatThrownBy(() -> admin.attachCut("1-2")).hasMessageContaining("not the token");
  }

  @Test
  void loaderStoresSortedOverlappingAndUnsortedRuns() {
    Map<ByteString, ByteString> expected = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    try (PartitionLoader loader = PartitionLoader.open(admin, 3)) {
      Stream.of(
              IntStream.range(0, 70_000),
              IntStream.range(60_000, 75_000),
              random.ints(12_000, 0, 80_000))
          .flatMapToInt(run -> run)
          .forEach(
              row -> {
                ByteString key = toBytes("key" + (1_000_000 + row));
                ByteString value = toBytes("x".repeat(80) + random.nextInt());
                expected.put(key, value);
                loader.addRow(Table.NAMESPACE, key, value);
              });
      loader.addRow(Table.OUTCOMES, toBytes("outcome"), ByteString.EMPTY);
      loader.commitHeader(toBytes("loaded"));
    }
    try (StoreCut cut = admin.openCut()) {
      assertThat(scanRows(cut, 3, Table.NAMESPACE)).isEqualTo(expected);
      assertThat(scanRows(cut, 3, Table.OUTCOMES)).containsOnlyKeys(toBytes("outcome"));
      assertThat(cut.readState(3).getHeader()).isEqualTo(toBytes("loaded"));
    }
  }

  @Test
  void loaderFailsAfterAnotherClaim() {
    try (PartitionLoader loader = PartitionLoader.open(admin, 4)) {
      store.claim(4, 1, 2);
      loader.addRow(Table.NAMESPACE, toBytes("a"), toBytes("x".repeat(1 << 20)));
      assertThatThrownBy(() -> loader.commitHeader(ByteString.EMPTY))
          .hasMessageContaining("claimed partition 4");
    }
    assertThat(store.read(BlockingStore.createScan(4, 2, 0)))
        .isEqualTo(ReadResult.getDefaultInstance());
  }

  @Test
  void malformedOperationsAreRefusedAndChangeNothing() {
    store.claim(5, 0, 1);
    assertRefused(StoreOperation.newBuilder(), "malformed");
    assertRefused(StoreOperation.newBuilder().setCommit(createCommit(25, 1, 1)), "malformed");
    assertRefused(
        StoreOperation.newBuilder()
            .setCommit(createCommit(5, 1, 1, Mutation.newBuilder().setTableValue(9).build())),
        "malformed");
    assertRefused(
        StoreOperation.newBuilder()
            .setCommit(createCommit(5, 1, 1, createPut("a", "x".repeat(13 << 20)))),
        "the limit is");
    assertRefused(
        StoreOperation.newBuilder()
            .setIngest(
                StoreOperation.Ingest.newBuilder()
                    .setCommit(createCommit(5, 1, 1))
                    .setTableFile(toBytes("not a table file"))),
        "table file");
    assertThat(
            cluster
                .executeOnNode(
                    cluster.getAddress(0),
                    StoreOperation.newBuilder().setPartition(30).setReadState(true))
                .getError())
        .contains("expected 0 to 29");
    assertThat(store.claim(5, 1, 2).getHeader()).isEmpty();
  }

  private void assertRefused(StoreOperation.Builder operation, String expectedMessage) {
    assertThatThrownBy(() -> admin.executeOperation(operation.setPartition(5)))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void clientNeedsTheRightPartitionCountButLearnsTheShardCount() {
    BlockingStore otherStore =
        cluster.createStore(cluster.getSettings().with(Setting.SHARD_COUNT, 1));
    assertThat(List.of(6, 16, 26))
        .allMatch(partition -> otherStore.claim(partition, 0, 1).getEpoch() == 1);
    try (StoreAdmin otherAdmin =
        new StoreAdmin(cluster.getSettings().with(Setting.PARTITION_COUNT, 31))) {
      assertThatThrownBy(() -> PartitionLoader.open(otherAdmin, 7))
          .hasMessageContaining("formatted with 30");
    }
  }

  private static Map<ByteString, ByteString> scanRows(StoreCut cut, int partition, Table table) {
    Map<ByteString, ByteString> rows = new HashMap<>();
    cut.scanTable(partition, table, (key, value) -> assertThat(rows.put(key, value)).isNull());
    return rows;
  }
}
