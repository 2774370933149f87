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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A table of the standbys that have followed a primary. One that has left looks the same whether it
 * was stopped or promoted, so only an operator removes its row.
 *
 * <p>A row is an {@code application_name} with the number of standbys that have used it together,
 * on the primary or on its listed standbys. Or it is a host of the URL with the number 0.
 *
 * @param ignoredNames of standbys that are never promoted beside a running primary
 */
record StandbyRegistry(String tableName, Set<String> ignoredNames) {
  private static final String CREATE_SQL =
      """
      CREATE TABLE $table (
        timeline text, name text, standby_count integer NOT NULL, PRIMARY KEY (timeline, name))""";

  private static final String READ_SQL =
      "SELECT name, standby_count FROM $table WHERE timeline = ?";

  /** Only this primary reads its rows, so the write waits for no standby. */
  private static final String WRITE_SQL =
      """
      INSERT INTO $table AS stored
      SELECT ?, ?, ? FROM set_config('synchronous_commit', 'local', true)
      ON CONFLICT (timeline, name)
      DO UPDATE SET standby_count = greatest(stored.standby_count, excluded.standby_count)""";

  /** Asks all hosts again, and throws if the primary has changed. */
  interface SurveySource {
    Survey surveyHosts() throws SQLException;
  }

  private record Counts(int recordedCount, int streamingCount, int flushedCount) {
    Counts addCounts(Counts other) {
      return new Counts(
          recordedCount + other.recordedCount,
          streamingCount + other.streamingCount,
          flushedCount + other.flushedCount);
    }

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
    Set<String> names = readRecordedCounts(connection, survey).keySet();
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
  void awaitStandbys(Connection connection, Survey survey, SurveySource source, String commitLsn)
      throws SQLException {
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
            "the PostgreSQL standbys %s have not flushed the last commit, and may have been promoted; bring them back, give all store nodes the same store.postgres.urls, %s"
                .formatted(
                    Maps.filterValues(standbys, Counts::isLagging).keySet(), describeRemoval()));
      }
      standbys = readCounts(connection, source.surveyHosts(), lsn);
    }
    for (Map.Entry<String, Counts> standby : standbys.entrySet()) {
      Counts counts = standby.getValue();
      if (newNames.contains(standby.getKey()) && counts.streamingCount > counts.recordedCount) {
        writeCount(connection, survey, standby.getKey(), counts.streamingCount);
      }
    }
  }

  String describeRemoval() {
    return "see store.postgres.failover.fenced and store.postgres.standby.ignored or, if no standby was promoted, run DELETE FROM "
        + tableName;
  }

  private Map<String, Integer> readRecordedCounts(Connection connection, Survey survey)
      throws SQLException {
    Map<String, Integer> counts = new HashMap<>();
    try (PreparedStatement query =
        connection.prepareStatement(READ_SQL.replace("$table", tableName))) {
      query.setString(1, formatTimeline(survey));
      try (ResultSet row = query.executeQuery()) {
        while (row.next()) {
          counts.put(row.getString(1), row.getInt(2));
        }
      }
    }
    return counts;
  }

  private Map<String, Counts> readCounts(Connection connection, Survey survey, String lsn)
      throws SQLException {
    Map<String, Counts> standbys = new TreeMap<>();
    readRecordedCounts(connection, survey)
        .forEach((name, count) -> standbys.put(name, new Counts(count, 0, 0)));
    List<StandbyConnection> connections = new ArrayList<>(listCascades(survey));
    connections.addAll(StandbyConnection.queryConnections(connection));
    long minLsn = LogSequenceNumber.valueOf(lsn).asLong();
    for (StandbyConnection standby : connections) {
      standbys.merge(
          standby.name(),
          new Counts(0, standby.streaming() ? 1 : 0, standby.flushedLsn() >= minLsn ? 1 : 0),
          Counts::addCounts);
    }
    standbys.keySet().removeAll(ignoredNames);
    return standbys;
  }

  /** A position on another timeline proves nothing about the primary's commits. */
  private static List<StandbyConnection> listCascades(Survey survey) {
    return survey.listHosts(Role.STANDBY).stream()
        .flatMap(host -> host.getProgress().cascades().stream())
        .filter(standby -> standby.timelineNumber() == survey.getPrimaryState().timeline().number())
        .toList();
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
