package io.spatefs.store.postgres;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Decides whether a commit that PostgreSQL reported as successful may be acknowledged.
 *
 * <p>A reload of the server's configuration can turn off fsync or synchronous replication at any
 * time, and then releases the commits that wait for a standby without a warning. So each commit is
 * checked after it has returned.
 */
record DurabilityCheck(boolean standbyRequired) {
  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STANDBY_POLL_INTERVAL = Duration.ofNanos(200_000);

  private static final String STANDBY_SQL =
      """
      EXISTS (SELECT FROM pg_stat_replication
        WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= %s)""";

  private static final String SETTINGS_SQL =
      """
      SELECT current_setting('fsync') AS fsync,
        current_setting('synchronous_commit') AS synchronous_commit,
        current_setting('synchronous_standby_names') AS standby_names,
        pg_has_role('pg_read_all_stats', 'USAGE') AS sees_standbys,
        EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p' AND oid IN
          (SELECT to_regclass(name) FROM unnest('{$shard.partitions,$shard.rows}'::text[]) name))
          AS unlogged,
        pg_conf_load_time()::text AS load_time, lsn::text, %s AS replicated
      FROM pg_current_wal_flush_lsn() lsn"""
          .formatted(STANDBY_SQL.formatted("lsn"));

  /** The server could lose a commit. It can still answer reads. */
  static final class NotDurableException extends SQLException {
    private static final long serialVersionUID = 1;

    NotDurableException(String message) {
      super(message);
    }
  }

  private record ServerState(String loadTime, String flushedLsn, boolean replicated) {}

  /** Throws if the server's settings allow it to lose a commit of {@code schema}. */
  void checkSettings(Connection connection, ShardSchema schema) throws SQLException {
    var _ = readValidState(connection, schema);
  }

  /**
   * Returns whether the last commit of {@code connection} is durable, or false if it must be
   * repeated. {@code loadTime} is the value of {@code pg_conf_load_time()} in that commit: the
   * settings may have been different in between, unless it is unchanged.
   */
  boolean confirmCommit(Connection connection, ShardSchema schema, String loadTime)
      throws SQLException {
    ServerState state = readValidState(connection, schema);
    if (standbyRequired && !state.replicated) {
      awaitStandby(connection, state.flushedLsn);
    }
    return state.loadTime.equals(loadTime);
  }

  private ServerState readValidState(Connection connection, ShardSchema schema)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(schema.qualifySql(SETTINGS_SQL));
        ResultSet row = query.executeQuery()) {
      row.next();
      for (String setting : new String[] {"fsync", "synchronous_commit"}) {
        if (!row.getString(setting).equals("on")) {
          throw new NotDurableException(
              "PostgreSQL has " + setting + "=" + row.getString(setting) + "; expected on");
        }
      }
      if (row.getBoolean("unlogged")) {
        throw new NotDurableException(
            schema.qualifySql(
                "PostgreSQL has an unlogged table in $shard; expected logged tables"));
      }
      if (standbyRequired && row.getString("standby_names").isEmpty()) {
        throw new NotDurableException(
            "PostgreSQL has no synchronous_standby_names, so a failover would lose acknowledged writes; add a synchronous standby or, for a server that never fails over, set store.postgres.standby.required=false");
      }
      // Without the role, a row of pg_stat_replication could be any replication connection.
      if (standbyRequired && !row.getBoolean("sees_standbys")) {
        throw new NotDurableException(
            "the PostgreSQL user cannot see whether a synchronous standby has a commit; run GRANT pg_read_all_stats TO "
                + connection.getMetaData().getUserName());
      }
      return new ServerState(
          row.getString("load_time"), row.getString("lsn"), row.getBoolean("replicated"));
    }
  }

  /**
   * Commits start to wait for a standby only once the checkpointer has reloaded the setting too.
   * {@code lsn} may include later commits of other sessions, which are still being replicated.
   */
  private static void awaitStandby(Connection connection, String lsn) throws SQLException {
    long startNanos = System.nanoTime();
    try (PreparedStatement query =
        connection.prepareStatement("SELECT WHERE " + STANDBY_SQL.formatted("?::pg_lsn"))) {
      query.setString(1, lsn);
      do {
        Uninterruptibles.sleepUninterruptibly(STANDBY_POLL_INTERVAL);
        try (ResultSet row = query.executeQuery()) {
          if (row.next()) {
            return;
          }
        }
      } while (System.nanoTime() - startNanos < STANDBY_TIMEOUT.toNanos());
    }
    throw new NotDurableException("no synchronous standby of PostgreSQL has flushed the commit");
  }
}
