package io.spatefs.store.postgres;

import static io.spatefs.store.postgres.PostgresServer.executeSql;
import static io.spatefs.store.postgres.PostgresServer.queryText;

import com.google.common.collect.Maps;
import io.spatefs.store.postgres.PostgresHost.Role;
import io.spatefs.store.postgres.PrimarySelector.Survey;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A table of the standbys that have followed a primary. One that has left looks the same whether it
 * was stopped or promoted, so only an operator removes its row.
 *
 * <p>A row is an {@code application_name} with the number of standbys that have used it together,
 * and are synchronous or have the address of a listed host. Or it is a host of the URL with the
 * number 0.
 */
record StandbyRegistry(String tableName) {
  private static final String CREATE_SQL =
      """
      CREATE TABLE $table (
        timeline text, name text, standby_count integer NOT NULL, PRIMARY KEY (timeline, name))""";

  /** Neither a logical subscriber, which has a database, nor pg_receivewal can be promoted. */
  private static final String READ_SQL =
      """
      SELECT name, max(recorded), sum(streaming), sum(flushed) FROM (
        SELECT name, standby_count AS recorded, 0 AS streaming, 0 AS flushed FROM $table
        WHERE timeline = ?
        UNION ALL
        SELECT r.application_name, NULL,
          (r.state = 'streaming'
            AND (r.sync_state <> 'async' OR r.client_addr = ANY (?::inet[])) IS TRUE)::int,
          (r.flush_lsn >= ?::pg_lsn)::int
        FROM pg_stat_replication r, pg_stat_get_activity(r.pid) a
        WHERE a.datid IS NULL AND r.replay_lsn IS NOT NULL) standbys
      GROUP BY name""";

  /** Only this primary reads its rows, so the write waits for no standby. */
  private static final String WRITE_SQL =
      """
      INSERT INTO $table AS stored
      SELECT ?, ?, ? FROM set_config('synchronous_commit', 'local', true)
      ON CONFLICT (timeline, name)
      DO UPDATE SET standby_count = greatest(stored.standby_count, excluded.standby_count)""";

  private record Counts(boolean recorded, int recordedCount, int streamingCount, int flushedCount) {
    boolean isLagging() {
      return flushedCount < Math.max(recordedCount, streamingCount);
    }
  }

  /** The caller must exclude other nodes. */
  void createTable(Connection connection) throws SQLException {
    if (queryText(connection, "SELECT to_regclass('" + tableName + "')").isEmpty()) {
      executeSql(connection, CREATE_SQL.replace("$table", tableName));
    }
  }

  /** Records the hosts that follow the primary, and returns all that have ever done so. */
  Set<PostgresHost> recordHosts(Connection connection, Survey survey) throws SQLException {
    Set<String> names =
        Maps.filterValues(readCounts(connection, survey, "0/0"), Counts::recorded).keySet();
    Set<PostgresHost> followers =
        survey.states().keySet().stream()
            .filter(host -> names.contains(host.toString()))
            .collect(Collectors.toSet());
    for (PostgresHost host : survey.listHosts(Role.STANDBY)) {
      if (host.getProgress().timelineNumber() == survey.getPrimaryState().timeline().number()
          && followers.add(host)) {
        writeCount(connection, survey, host.toString(), 0);
      }
    }
    return followers;
  }

  /** Throws unless every standby that is recorded, or now has to be, flushes {@code commitLsn}. */
  void awaitStandbys(Connection connection, Survey survey, String commitLsn) throws SQLException {
    String lsn = commitLsn;
    Map<String, Counts> standbys = readCounts(connection, survey, lsn);
    Set<String> newNames =
        Maps.filterValues(standbys, counts -> counts.streamingCount > counts.recordedCount)
            .keySet();
    if (!newNames.isEmpty()) {
      // A standby that has reconnected can have two rows. Only one flushes a later write.
      for (String name : newNames) {
        writeCount(connection, survey, name, 1);
      }
      lsn = queryText(connection, "SELECT pg_current_wal_flush_lsn()");
      standbys = readCounts(connection, survey, lsn);
    }
    long startNanos = System.nanoTime();
    while (standbys.values().stream().anyMatch(Counts::isLagging)) {
      if (!DurabilityCheck.sleepBeforePoll(startNanos)) {
        throw new DurabilityCheck.NotDurableException(
            "the PostgreSQL standbys %s have not flushed the last commit, and may have been promoted; bring them back, %s"
                .formatted(
                    Maps.filterValues(standbys, Counts::isLagging).keySet(), describeRemoval()));
      }
      standbys = readCounts(connection, survey, lsn);
    }
    for (Map.Entry<String, Counts> standby : standbys.entrySet()) {
      Counts counts = standby.getValue();
      if (newNames.contains(standby.getKey()) && counts.streamingCount > counts.recordedCount) {
        writeCount(connection, survey, standby.getKey(), counts.streamingCount);
      }
    }
  }

  String describeRemoval() {
    return "see store.postgres.failover.fenced or, if no standby was promoted, run DELETE FROM "
        + tableName;
  }

  private Map<String, Counts> readCounts(Connection connection, Survey survey, String lsn)
      throws SQLException {
    Map<String, Counts> standbys = new TreeMap<>();
    try (PreparedStatement query =
        connection.prepareStatement(READ_SQL.replace("$table", tableName))) {
      query.setString(1, formatTimeline(survey));
      query.setString(
          2,
          PostgresHost.formatAddresses(
              survey.states().keySet().stream().filter(host -> !host.equals(survey.primary()))));
      query.setString(3, lsn);
      try (ResultSet row = query.executeQuery()) {
        while (row.next()) {
          standbys.put(
              row.getString(1),
              new Counts(row.getObject(2) != null, row.getInt(2), row.getInt(3), row.getInt(4)));
        }
      }
    }
    return standbys;
  }

  private void writeCount(Connection connection, Survey survey, String name, int standbyCount)
      throws SQLException {
    try (PreparedStatement write =
        connection.prepareStatement(WRITE_SQL.replace("$table", tableName))) {
      write.setString(1, formatTimeline(survey));
      write.setString(2, name);
      write.setInt(3, standbyCount);
      write.executeUpdate();
    }
  }

  private static String formatTimeline(Survey survey) {
    PostgresHost.Timeline timeline = survey.getPrimaryState().timeline();
    return timeline.systemId() + "/" + timeline.number();
  }
}
