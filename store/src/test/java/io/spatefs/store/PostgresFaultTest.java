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
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf("io.spatefs.testing.PostgresDirectory#isInstalled")
class PostgresFaultTest {
  private static final String WAITING_SESSIONS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'spate'";

  /** Omits the connections that only ask for the server's role, which are outside the pool. */
  private static final String REUSED_SESSIONS_SQL =
      """
      SELECT FROM pg_stat_activity WHERE usename = 'ada' AND query NOT LIKE '%pg_control_system%'
        AND query_start > greatest(backend_start, pg_conf_load_time()) + interval '3 s'""";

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

  /** The user has only the privileges that the manual requires. */
  @Test
  void refusesCommitsWhileTheServerCouldLoseThem(@TempDir Path directory) throws IOException {
    try (var postgres = new TestPostgres();
        var cluster =
            new TestCluster(
                directory,
                3,
                "partition.count=1",
                "store.shard.count=1",
                "store.postgres.urls=" + postgres.getUrl().replace("user=spate", "user=ada"))) {
      postgres.executeSql("CREATE USER ada");
      postgres.executeSql("GRANT CREATE ON DATABASE postgres TO ada");
      assertThatThrownBy(() -> cluster.startInProcess(0))
          .hasMessageContaining("GRANT pg_read_all_stats TO ada");
      postgres.executeSql("GRANT pg_read_all_stats TO ada");
      cluster.startInProcess(0, 1, 2);
      BlockingStore store = cluster.getStore();
      store.claim(0, 0, 1);

      // Clearing the setting releases the waiting commit without a warning.
      postgres.stopServer(TestPostgres.STANDBY);
      var commit = store.submitCommit(createCommit(0, 1, 1, createPut("a", "1")));
      TestCluster.pollUntil(
          "the commit waits for the standby",
          () -> postgres.executeSql("SELECT" + WAITING_SESSIONS));
      postgres.changeSetting("synchronous_standby_names", "");
      assertRefused(cluster, commit, "no synchronous_standby_names");
      assertThat(store.readState(0).getEpoch()).isOne();
      postgres.changeSetting("synchronous_standby_names", "*");
      TestCluster.pollUntil(
          "the repeat waits for the standby",
          () -> postgres.executeSql("SELECT" + WAITING_SESSIONS));
      assertThat(commit).isNotDone();
      postgres.startServer(TestPostgres.STANDBY);
      assertThat(commit.join()).isEqualTo(DURABLE);

      postgres.changeSetting("fsync", "off");
      commit = store.submitCommit(createCommit(0, 1, 2));
      assertRefused(cluster, commit, "fsync=off");
      TestCluster.pollUntil(
          "a pooled connection outlasts the refused probes",
          () -> postgres.executeSql(REUSED_SESSIONS_SQL));
      postgres.executeSql("ALTER TABLE spate_shard_0.rows SET UNLOGGED");
      postgres.changeSetting("fsync", "on");
      assertRefused(cluster, commit, "unlogged table");
      postgres.executeSql("REVOKE pg_read_all_stats FROM ada");
      postgres.executeSql("ALTER TABLE spate_shard_0.rows SET LOGGED");
      assertRefused(cluster, commit, "pg_read_all_stats");
      postgres.executeSql("GRANT pg_read_all_stats TO ada");
      assertThat(commit.join()).isEqualTo(DURABLE);
      cluster.waitUntil(StoreStatus::isHealthy);
    }
  }

  static void assertRefused(TestCluster cluster, Future<?> commit, String expectedReason) {
    // A follower can name the reason before the leader, whose state decides the health.
    cluster.waitUntil(
        polled ->
            commit.isDone()
                || (!polled.isHealthy()
                    && polled.describeProblems().toString().contains(expectedReason)));
    assertThat(commit).isNotDone();
  }

  @Test
  void requiresVerifiedTlsUnlessTheUrlHasAnSslMode(@TempDir Path directory) throws IOException {
    try (var postgres = new TestPostgres();
        var cluster = new TestCluster(directory, 3, "store.postgres.urls=" + postgres.getUrl())) {
      Settings settings = cluster.getSettings().with(Setting.TLS_MODE, "always");
      assertThatThrownBy(
              () -> StoreNode.start(settings, cluster.getAddress(0), directory.resolve("a")))
          .hasStackTraceContaining("does not support SSL");
      StoreNode.start(
              settings.with(Setting.POSTGRES_URLS, postgres.getUrl() + "&sslmode=disable"),
              cluster.getAddress(0),
              directory.resolve("a"))
          .close();
    }
  }
}
