package io.spatefs.store;

import static io.spatefs.store.BlockingStore.createCommit;
import static io.spatefs.store.BlockingStore.createGet;
import static io.spatefs.store.BlockingStore.createPut;
import static io.spatefs.store.BlockingStore.toBytes;
import static io.spatefs.store.MetadataStore.CommitResult.DURABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf("io.spatefs.store.TestPostgres#isInstalled")
class PostgresFaultTest {
  private static final String WAITING_SESSIONS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'spate'";

  @Test
  void acknowledgesOnlyWhatSurvivesFailover(@TempDir Path directory) throws IOException {
    try (var postgres = new TestPostgres();
        var cluster =
            new TestCluster(
                directory, 3, "store.shard.count=2", "store.postgres.urls=" + postgres.getUrl())) {
      cluster.startInProcess(0, 1, 2);
      BlockingStore store = cluster.getStore();
      store.claim(0, 0, 1);
      cluster.stopNodes(0);
      assertThat(store.commit(0, 1, 1)).isEqualTo(DURABLE);

      postgres.stopServer(TestPostgres.STANDBY);
      var commit = store.submitCommit(createCommit(0, 1, 2, createPut("a", "1")));
      // A cancellation and a restart each make the unreplicated commit visible to its repeat.
      for (int round = 0; round < 3; round++) {
        TestCluster.pollUntil(
            "a commit is cancelled",
            () -> postgres.executeSql("SELECT pg_cancel_backend(pid)" + WAITING_SESSIONS));
      }
      postgres.stopServer(TestPostgres.PRIMARY);
      postgres.startServer(TestPostgres.PRIMARY);
      assertThat(postgres.executeSql("SELECT FROM spate_shard_0.rows")).isTrue();
      TestCluster.pollUntil(
          "the repeat waits for the standby",
          () -> postgres.executeSql("SELECT" + WAITING_SESSIONS));
      assertThat(commit).isNotDone();
      postgres.startServer(TestPostgres.STANDBY);
      assertThat(commit.join()).isEqualTo(DURABLE);

      postgres.stopServer(TestPostgres.PRIMARY);
      postgres.promoteStandby();
      assertThat(store.read(createGet(0, 1, 2, "a")).getValuesList()).containsExactly(toBytes("1"));

      assertThatThrownBy(() -> cluster.startInProcess(0))
          .hasMessageContaining("no synchronous_standby_names");
      postgres.executeSql("DROP SCHEMA spate_shard_1 CASCADE");
      Settings unreplicated = cluster.getSettings().with(Setting.POSTGRES_STANDBY_REQUIRED, false);
      assertThatThrownBy(
              () -> StoreNode.start(unreplicated, cluster.getAddress(0), directory.resolve("new")))
          .hasMessageContaining("no schema spate_shard_1");
    }
  }
}
