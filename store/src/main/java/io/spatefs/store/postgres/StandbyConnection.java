package io.spatefs.store.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A row of {@code pg_stat_replication} that belongs to a physical standby.
 *
 * @param timelineNumber the one that its sender is receiving, or 0 if that has no receiver
 */
record StandbyConnection(String name, boolean streaming, long flushedLsn, long timelineNumber) {
  /** Neither a logical subscriber, which has a database, nor pg_receivewal can be promoted. */
  private static final String READ_SQL =
      """
      SELECT r.application_name, r.state = 'streaming', r.flush_lsn - '0/0',
        (SELECT received_tli FROM pg_stat_wal_receiver)
      FROM pg_stat_replication r, pg_stat_get_activity(r.pid) a
      WHERE a.datid IS NULL AND r.replay_lsn IS NOT NULL""";

  /** Returns the standbys that the server of {@code connection} sends its log to. */
  static List<StandbyConnection> queryConnections(Connection connection) throws SQLException {
    List<StandbyConnection> standbys = new ArrayList<>();
    try (PreparedStatement query = connection.prepareStatement(READ_SQL);
        ResultSet row = query.executeQuery()) {
      while (row.next()) {
        standbys.add(
            new StandbyConnection(
                row.getString(1), row.getBoolean(2), row.getLong(3), row.getLong(4)));
      }
    }
    return standbys;
  }
}
