package io.spatefs.store.postgres;

import static io.spatefs.store.postgres.PostgresServer.executeSql;
import static io.spatefs.store.postgres.PostgresServer.queryText;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.store.postgres.PostgresHost.Role;
import io.spatefs.store.postgres.PrimarySelector.Survey;
import java.net.InetAddress;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Decides whether a commit that PostgreSQL reported as successful may be acknowledged.
 *
 * <p>A reload of the server's configuration can turn off fsync or synchronous replication at any
 * time, and then releases the commits that wait for a standby without a warning. So each commit is
 * checked after it has returned.
 *
 * @param failoverFenced the operator guarantees that no standby is promoted beside a running
 *     primary
 */
record DurabilityCheck(
    PrimarySelector selector,
    StandbyRegistry registry,
    boolean standbyRequired,
    boolean failoverFenced) {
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
        pg_conf_load_time()::text AS load_time, lsn::text, %s AS replicated,
        %s AS has_standby, %s AS start_time
      FROM pg_current_wal_flush_lsn() lsn"""
          .formatted(
              STANDBY_SQL.formatted("lsn"),
              STANDBY_SQL.formatted("'0/0'"),
              PostgresHost.START_TIME_SQL);

  /**
   * Writes to the log without waiting for a standby, so that a standby's progress proves it alive.
   */
  private static final String LOG_WRITE_SQL =
      "SET LOCAL synchronous_commit = local; UPDATE $shard.format SET description = description";

  /** The server could lose a commit. It can still answer reads. */
  static final class NotDurableException extends SQLException {
    private static final long serialVersionUID = 1;

    NotDurableException(String message) {
      super(message);
    }
  }

  private record ServerState(
      String loadTime,
      String flushedLsn,
      boolean replicated,
      boolean hasStandby,
      String startTime) {}

  /** Throws if the server's settings allow it to lose a commit of {@code schema}. */
  void checkSettings(Connection connection, ShardSchema schema) throws SQLException {
    var _ = readValidState(connection, schema);
  }

  /** Throws if a commit would be refused. Returns whether it would wait for a standby. */
  boolean probeServer(Connection connection, ShardSchema schema) throws SQLException {
    // This fails on an empty server, which must not be recorded as the successor of the real one.
    CommitCountFile countFile = schema.server().getCommitCountFile(schema.shard());
    long commitCount = countFile.queryCount(connection);
    ServerState state = readValidState(connection, schema);
    Survey survey = excludePromotion(connection, state, state.hasStandby);
    boolean waiting = standbyRequired && !state.hasStandby;
    if (!waiting) {
      // Other nodes may acknowledge commits, and this one may serve their shards later.
      selector.recordUse(survey);
      // PostgreSQL can show a commit that no standby has, and that a correct failover drops.
      if (!countFile.isStored(commitCount) && awaitReplication(connection, state)) {
        countFile.recordCount(commitCount);
      }
    }
    return waiting;
  }

  /**
   * Throws unless the server of {@code pin} still has every acknowledged commit. Needs no standby.
   */
  void confirmPrimary(Connection connection, ShardSchema schema, Connection pin)
      throws SQLException {
    String query = "SELECT " + PostgresHost.START_TIME_SQL;
    String startTime = queryText(pin, query);
    if (!startTime.equals(queryText(connection, query))) {
      throw new SQLException("the primary of PostgreSQL has changed");
    }
    Survey survey = requireCurrentPrimary(startTime);
    List<PostgresHost> silentHosts = selector.listSilentStandbys(survey);
    if (!silentHosts.isEmpty()) {
      executeSql(connection, schema.qualifySql(LOG_WRITE_SQL));
      awaitSilentHosts(
          connection,
          survey,
          silentHosts,
          queryText(connection, "SELECT pg_current_wal_flush_lsn()"));
    }
  }

  /**
   * Returns whether the last commit of {@code connection} is durable, or false if it must be
   * repeated. {@code loadTime} is the value of {@code pg_conf_load_time()} in that commit: the
   * settings may have been different in between, unless it is unchanged.
   */
  boolean confirmCommit(Connection connection, ShardSchema schema, String loadTime)
      throws SQLException {
    ServerState state = readValidState(connection, schema);
    if (!awaitReplication(connection, state)) {
      throw new NotDurableException("no synchronous standby of PostgreSQL has flushed the commit");
    }
    selector.recordUse(excludePromotion(connection, state, /* needsStandbys= */ true));
    return state.loadTime.equals(loadTime);
  }

  /** Throws if a standby that lacks the log up to {@code state} may have been promoted. */
  private Survey excludePromotion(Connection connection, ServerState state, boolean needsStandbys)
      throws SQLException {
    Survey survey = requireCurrentPrimary(state.startTime);
    if (failoverFenced || !standbyRequired || !needsStandbys) {
      awaitSilentHosts(connection, survey, selector.listSilentStandbys(survey), state.flushedLsn);
      return survey;
    }
    // A host that has never followed this timeline cannot have its commits, so it may not be
    // promoted.
    Set<PostgresHost> followers = registry.recordHosts(connection, survey);
    survey = awaitListedStandbys(state, survey, followers);
    // A firewall in front of a promoted host can refuse connections too.
    for (PostgresHost host : survey.listHosts(Role.STOPPED)) {
      if (followers.contains(host)) {
        throw createSilenceError(survey, host, registry.describeRemoval());
      }
    }
    awaitSilentHosts(connection, survey, selector.listSilentStandbys(survey), state.flushedLsn);
    registry.awaitStandbys(
        connection, survey, () -> requireCurrentPrimary(state.startTime), state.flushedLsn);
    return survey;
  }

  /** A standby that is being promoted calls itself a standby, but receives no further commit. */
  private Survey awaitListedStandbys(
      ServerState state, Survey firstSurvey, Set<PostgresHost> followers) throws SQLException {
    long lsn = LogSequenceNumber.valueOf(state.flushedLsn).asLong();
    long startNanos = System.nanoTime();
    for (Survey survey = firstSurvey; ; survey = requireCurrentPrimary(state.startTime)) {
      List<PostgresHost> lagging =
          survey.listHosts(Role.STANDBY).stream()
              .filter(host -> followers.contains(host) && host.getProgress().lsn() < lsn)
              .toList();
      if (lagging.isEmpty()) {
        return survey;
      }
      if (!sleepBeforePoll(startNanos)) {
        throw new NotDurableException(
            "the PostgreSQL standby "
                + lagging.getFirst()
                + " has not received the last commit, and may be in a promotion; let it catch up, or see store.postgres.failover.fenced");
      }
    }
  }

  /** Returns false instead if the wait for a standby since {@code startNanos} has timed out. */
  static boolean sleepBeforePoll(long startNanos) {
    if (System.nanoTime() - startNanos >= STANDBY_TIMEOUT.toNanos()) {
      return false;
    }
    Uninterruptibles.sleepUninterruptibly(STANDBY_POLL_INTERVAL);
    return true;
  }

  /** Throws unless {@code connection} leads to the current primary. */
  void requireCurrentPrimary(Connection connection) throws SQLException {
    requireCurrentPrimary(queryText(connection, "SELECT " + PostgresHost.START_TIME_SQL));
  }

  private Survey requireCurrentPrimary(String startTime) throws SQLException {
    Survey survey = selector.surveyHosts();
    if (!survey.getPrimaryState().detail().equals(startTime)) {
      throw new SQLException("the primary of PostgreSQL is now " + survey.primary());
    }
    return survey;
  }

  /** A silent host may have been promoted, unless it still replicates the log up to {@code lsn}. */
  private void awaitSilentHosts(
      Connection connection, Survey survey, List<PostgresHost> silentHosts, String lsn)
      throws SQLException {
    if (failoverFenced) {
      return;
    }
    for (PostgresHost host : silentHosts) {
      Set<InetAddress> addresses = host.getAddresses();
      // The primary knows only the address of a standby, which several hosts may share.
      long hostCount =
          Stream.concat(silentHosts.stream(), survey.listHosts(Role.STANDBY).stream())
              .filter(
                  other ->
                      other.equals(host) || !Collections.disjoint(addresses, other.getAddresses()))
              .count();
      if (!awaitRow(
          connection,
          "SELECT FROM pg_stat_replication WHERE replay_lsn IS NOT NULL AND flush_lsn >= ?::pg_lsn AND client_addr = ANY ('%s'::inet[]) HAVING count(*) >= %s"
              .formatted(PostgresHost.formatAddresses(Stream.of(host)), hostCount),
          lsn)) {
        throw createSilenceError(
            survey,
            host,
            "remove it from store.postgres.urls, or see store.postgres.failover.fenced");
      }
    }
  }

  private static NotDurableException createSilenceError(
      Survey survey, PostgresHost host, String advice) {
    return new NotDurableException(
        "the PostgreSQL host %s does not answer, and may have been promoted; bring it back, %s: %s"
            .formatted(host, advice, Objects.requireNonNull(survey.states().get(host)).detail()));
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
          row.getString("load_time"),
          row.getString("lsn"),
          row.getBoolean("replicated"),
          row.getBoolean("has_standby"),
          row.getString("start_time"));
    }
  }

  /**
   * Returns false if a synchronous standby is required, and none flushes the log of {@code state}.
   * Commits start to wait for a standby only once the checkpointer has reloaded the setting too.
   * That log may include later commits of other sessions, which are still being replicated.
   */
  private boolean awaitReplication(Connection connection, ServerState state) throws SQLException {
    return !standbyRequired
        || state.replicated
        || awaitRow(
            connection, "SELECT WHERE " + STANDBY_SQL.formatted("?::pg_lsn"), state.flushedLsn);
  }

  private static boolean awaitRow(Connection connection, String sql, String lsn)
      throws SQLException {
    long startNanos = System.nanoTime();
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      query.setString(1, lsn);
      do {
        try (ResultSet row = query.executeQuery()) {
          if (row.next()) {
            return true;
          }
        }
      } while (sleepBeforePoll(startNanos));
    }
    return false;
  }
}
