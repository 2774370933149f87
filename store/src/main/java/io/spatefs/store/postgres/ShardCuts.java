package io.spatefs.store.postgres;

import static io.spatefs.store.postgres.PostgresServer.executeSql;
import static io.spatefs.store.postgres.PostgresServer.queryText;

import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.CutMarkers;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The cuts of one shard. A hold is a table lock, and a pinned state is an exported snapshot. The
 * server's idle timeouts end both if this node freezes. One thread executes the steps, and another
 * expires cuts.
 */
final class ShardCuts {
  static final Duration HOLD_TIMEOUT = Duration.ofSeconds(1);

  private static final String HOLD_SQL =
      "SET idle_in_transaction_session_timeout = "
          + HOLD_TIMEOUT.toMillis()
          + "; LOCK $shard.partitions IN SHARE MODE";
  private static final String LOCK_TIMEOUT_STATE = "55P03";

  /** A restart of the server ends all pins, and it then uses the names of their snapshots again. */
  private static final String LIVE_CUT_SQL =
      "renewal_time > greatest(pg_postmaster_start_time(), now() - interval '5min')";

  private static final String PIN_SQL =
      "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET idle_in_transaction_session_timeout = '5min'";
  private static final long MAX_CUT_INDEX = 1L << 59;

  /** The SQL states of an unknown snapshot, which differ by version, and of an ended exporter. */
  private static final Set<String> EXPIRED_STATES = Set.of("22023", "42704", "55000");

  private final ShardSchema schema;
  private final Map<Long, Connection> holds = new ConcurrentHashMap<>();
  private final Map<Long, Connection> pins = new ConcurrentHashMap<>();

  ShardCuts(ShardSchema schema) {
    this.schema = schema;
  }

  /** Returns null if the step must be sent again. */
  StoreResult.@Nullable Builder executeStep(Connection connection, StoreOperation operation)
      throws SQLException {
    long cutIndex = operation.getCutIndex();
    boolean valid =
        switch (operation.getCutStep()) {
          case HOLD -> {
            cutIndex = holdWrites(connection);
            yield true;
          }
          case RESUME -> resumeWrites(connection, cutIndex);
          case RENEW ->
              !queryText(
                      connection,
                      schema.qualifySql(
                          "UPDATE $shard.cuts SET renewal_time = now() WHERE cut_index = %s AND %s RETURNING 1"
                              .formatted(cutIndex, LIVE_CUT_SQL)))
                  .isEmpty();
          default -> {
            dropCut(connection, cutIndex);
            yield true;
          }
        };
    if (operation.getCutStep() == StoreOperation.CutStep.HOLD && cutIndex == 0) {
      return null;
    }
    if (valid && operation.getCutMarker() != 0) {
      insertMarker(connection, operation);
    }
    return valid ? StoreResult.newBuilder().setCutIndex(cutIndex) : createExpiredResult();
  }

  /** Works on any node. */
  void executeReads(Connection connection, long cutIndex, List<Call> calls) throws SQLException {
    String snapshot =
        queryText(
            connection,
            schema.qualifySql(
                "SELECT snapshot FROM $shard.cuts WHERE cut_index = "
                    + cutIndex
                    + " AND "
                    + LIVE_CUT_SQL));
    if (snapshot.isEmpty()) {
      calls.forEach(expired -> expired.result = createExpiredResult());
      return;
    }
    connection.setAutoCommit(false);
    try {
      executeSql(
          connection,
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"
              + snapshot
              + "'");
      ReadBatch.executeReads(connection, schema, calls);
    } catch (SQLException e) {
      if (!EXPIRED_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      calls.forEach(expired -> expired.result = createExpiredResult());
    }
    connection.rollback();
    connection.setAutoCommit(true);
  }

  /** Keeps this node's pins while any node renews their cuts, and ends the others. */
  void expireCuts(Connection connection) throws SQLException {
    for (long cutIndex : pins.keySet()) {
      // A cut that was never resumed has no client that knows of it.
      String condition =
          holds.containsKey(cutIndex) ? "renewal_time > now() - interval '5s'" : LIVE_CUT_SQL;
      if (queryText(
                  connection,
                  schema.qualifySql(
                      "SELECT 1 FROM $shard.cuts WHERE cut_index = "
                          + cutIndex
                          + " AND "
                          + condition))
              .isEmpty()
          || !touchSession(pins.get(cutIndex))) {
        dropCut(connection, cutIndex);
      }
    }
  }

  /**
   * Returns 0 if a commit keeps its locks for too long, as it does while it waits for a standby.
   */
  private long holdWrites(Connection connection) throws SQLException {
    long cutIndex = ThreadLocalRandom.current().nextLong(1, MAX_CUT_INDEX);
    Connection pin = schema.server().openTransaction();
    try {
      executeSql(pin, PIN_SQL);
      Connection hold = schema.server().openTransaction();
      holds.put(cutIndex, hold);
      executeSql(hold, schema.qualifySql(HOLD_SQL));
      String snapshot = queryText(pin, "SELECT pg_export_snapshot()");
      executeSql(
          connection,
          schema.qualifySql(
              "INSERT INTO $shard.cuts VALUES (" + cutIndex + ", '" + snapshot + "', now())"));
      pins.put(cutIndex, pin);
      return cutIndex;
    } catch (SQLException e) {
      try (pin;
          Connection _ = holds.remove(cutIndex)) {
        if (LOCK_TIMEOUT_STATE.equals(e.getSQLState())) {
          return 0;
        }
        throw e;
      }
    }
  }

  private boolean resumeWrites(Connection connection, long cutIndex) throws SQLException {
    Connection pin = pins.get(cutIndex);
    try (Connection hold = holds.remove(cutIndex)) {
      if (pin == null || !touchSession(hold)) {
        return false;
      }
    }
    // A hold on a deposed primary has held nothing.
    schema.server().getDurabilityCheck().confirmPrimary(connection, schema, pin);
    return true;
  }

  /** A backup needs no standby. If a failover loses the marker, the next backup is refused. */
  private void insertMarker(Connection connection, StoreOperation operation) throws SQLException {
    byte[] key = CutMarkers.encodeKey(operation.getCutMarker()).toByteArray();
    executeSql(
        connection,
        schema.qualifySql(
            "SET LOCAL synchronous_commit = local; INSERT INTO $shard.rows VALUES (%s, %s, decode('%s', 'hex'), '') ON CONFLICT DO NOTHING"
                .formatted(
                    Table.NAMESPACE_VALUE,
                    operation.getPartition(),
                    HexFormat.of().formatHex(key))));
  }

  private void dropCut(Connection connection, long cutIndex) throws SQLException {
    try (Connection _ = holds.remove(cutIndex);
        Connection _ = pins.remove(cutIndex)) {
      executeSql(
          connection, schema.qualifySql("DELETE FROM $shard.cuts WHERE cut_index = " + cutIndex));
    }
  }

  /** Returns whether the session, and so its transaction, still exists. Resets its idle timeout. */
  private static boolean touchSession(@Nullable Connection session) throws SQLException {
    return session != null && session.isValid(0);
  }

  private static StoreResult.Builder createExpiredResult() {
    return StoreResult.newBuilder().setError("the cut is no longer valid");
  }
}
