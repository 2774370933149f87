package io.spatefs.store;

import static io.spatefs.store.BlockingStore.createPut;
import static io.spatefs.store.BlockingStore.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf("io.spatefs.testing.PostgresDirectory#isInstalled")
class PostgresStoreTest extends MetadataStoreConformance {
  private static TestPostgres postgres;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    postgres = new TestPostgres();
    cluster =
        new TestCluster(
            directory, 3, "store.shard.count=2", "store.postgres.urls=" + postgres.getUrl());
    cluster.startInProcess(0, 1, 2);
    cluster.waitUntil(StoreStatus::isHealthy);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (TestPostgres _ = postgres) {
      cluster.close();
    }
  }

  @Override
  protected BlockingStore getStore() {
    return cluster.getStore();
  }

  @Test
  void conditionalWriteNeedsItsExpectedValue() {
    new ConditionalWriteChecks(cluster.getAdmin()).assertContract();
  }

  @Test
  void cutHasLoadedRowsAndNoLaterCommit() {
    List<ByteString> expected =
        IntStream.range(10_000, 30_000).mapToObj(row -> toBytes("key" + row)).toList();
    try (PartitionLoader loader = PartitionLoader.open(cluster.getAdmin(), 5000)) {
      expected.forEach(key -> loader.addRow(Table.NAMESPACE, key, key.concat(key)));
      loader.commitHeader(toBytes("loaded"));
    }
    StoreCut cut = cluster.getAdmin().openCut();
    getStore().claim(5000, 1, 1);
    getStore().commit(5000, 2, 1, createPut("later", ""));
    List<ByteString> keys = new ArrayList<>();
    cut.scanTable(5000, Table.NAMESPACE, (key, _) -> keys.add(key));
    assertThat(keys).isEqualTo(expected);
    assertThat(cut.readState(5000).getHeader()).isEqualTo(toBytes("loaded"));
    cut.close();
    assertThatThrownBy(() -> cut.readState(5000)).hasMessageContaining("no longer valid");
  }

  /** PostgreSQL reports this with another SQL state than a snapshot whose file is gone. */
  @Test
  void cutExpiresIfItsSnapshotOutlivesTheExportingSession() {
    try (StoreCut cut = cluster.getAdmin().openCut()) {
      postgres.executeSql(
          "SELECT lo_import('pg_snapshots/' || pg_export_snapshot(), 1); SELECT lo_export(1, 'pg_snapshots/F-1')");
      postgres.executeSql(
          "UPDATE spate_shard_0.cuts SET snapshot = 'F-1'; UPDATE spate_shard_1.cuts SET snapshot = 'F-1'");
      assertThatThrownBy(() -> cut.readState(5000)).hasMessageContaining("no longer valid");
    }
  }

  @Test
  void cutDelaysVacuumOnlyWhileItIsOpen() {
    String oldSnapshotSql =
        "SELECT FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xmin IS NOT NULL";
    try (StoreCut _ = cluster.getAdmin().openCut()) {
      assertThat(postgres.executeSql(oldSnapshotSql)).isTrue();
    }
    TestCluster.pollUntil(
        "no session keeps a snapshot", () -> !postgres.executeSql(oldSnapshotSql));
  }

  @Test
  void abandonedHoldLapsesAndInvalidatesItsCut() {
    getStore().claim(5001, 0, 1);
    StoreOperation.Builder step =
        StoreOperation.newBuilder().setPartition(5001).setCutStep(StoreOperation.CutStep.HOLD);
    step.setCutIndex(cluster.getAdmin().executeOperation(step.clone()).getCutIndex());
    assertThat(getStore().commit(5001, 1, 1)).isEqualTo(MetadataStore.CommitResult.DURABLE);
    assertThatThrownBy(
            () ->
                cluster.getAdmin().executeOperation(step.setCutStep(StoreOperation.CutStep.RESUME)))
        .hasMessageContaining("no longer valid");
  }

  @Test
  void refusesLaterFormat(@TempDir Path directory) {
    String update =
        "UPDATE spate_shard_1.format SET description = replace(description, 'version %d', 'version %d') RETURNING 1";
    String address = cluster.getAddress(3);
    Settings settings =
        cluster.getSettings().with(Setting.STORE_ADDRESSES, address + "," + cluster.getAddress(0));
    postgres.executeSql(update.formatted(5, 6));
    assertThatThrownBy(() -> StoreNode.start(settings, address, directory))
        .hasMessageContainingAll("has format version 6", "expected format version 5");
    postgres.executeSql(update.formatted(6, 5));
  }

  @Test
  void refusesAnotherLayout(@TempDir Path directory) {
    Settings settings = cluster.getSettings().with(Setting.SHARD_COUNT, 3);
    assertThatThrownBy(() -> StoreNode.start(settings, cluster.getAddress(0), directory))
        .hasMessageContaining("store.shard.count 2; expected");
  }

  @Test
  void refusesToMoveReplicas(@TempDir Path directory) {
    String target = cluster.getAddress(4);
    Settings settings =
        cluster.getSettings().with(Setting.STORE_ADDRESSES, target + "," + cluster.getAddress(0));
    try (StoreNode _ = StoreNode.start(settings, target, directory)) {
      var mover = new ReplicaMover(cluster.getAdmin(), _ -> {});
      assertThat(CompletableFuture.runAsync(() -> mover.replaceNode(cluster.getAddress(2), target)))
          .failsWithin(Duration.ofSeconds(20))
          .withThrowableThat()
          .withMessageContaining("change store.addresses");
    }
  }
}
