package io.spatefs.store.postgres;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.transport.NettyRuntime;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.postgresql.ds.PGSimpleDataSource;

/** The connections to one PostgreSQL primary. Thread-safe. */
final class PostgresServer implements AutoCloseable {
  /**
   * Every statement is a set of index lookups. A plan that was made while a table was nearly empty
   * would otherwise keep scanning it.
   */
  private static final String SESSION_OPTIONS =
      "-c synchronous_commit=on -c client_min_messages=warning -c lock_timeout=5s -c jit=off"
          + " -c plan_cache_mode=force_generic_plan -c enable_seqscan=off -c enable_bitmapscan=off"
          + " -c enable_hashjoin=off -c enable_mergejoin=off -c enable_material=off";

  private static final int CONNECT_TIMEOUT_SECONDS = 5;
  private static final int SOCKET_TIMEOUT_SECONDS = 30;

  private final PGSimpleDataSource dataSource = new PGSimpleDataSource();
  private final HikariDataSource pool;
  private final DurabilityCheck durabilityCheck;

  PostgresServer(Settings settings, String url, int poolSize) {
    durabilityCheck = new DurabilityCheck(settings.getBoolean(Setting.POSTGRES_STANDBY_REQUIRED));
    try {
      dataSource.setUrl(url);
    } catch (IllegalArgumentException _) {
      // The exception quotes the URL, which may hold a password.
      throw new ConfigurationException(
          "store.postgres.urls has an invalid URL; expected jdbc:postgresql://HOST:PORT/DATABASE?user=USER");
    }
    // The driver's default accepts plaintext and any certificate, and rows hold names and keys.
    if (dataSource.getSslMode() == null && requiresTls(settings)) {
      dataSource.setSslMode("verify-full");
    }
    dataSource.setTargetServerType("primary");
    dataSource.setOptions(SESSION_OPTIONS);
    dataSource.setApplicationName("spate");
    dataSource.setConnectTimeout(CONNECT_TIMEOUT_SECONDS);
    dataSource.setSocketTimeout(SOCKET_TIMEOUT_SECONDS);
    HikariConfig config = new HikariConfig();
    config.setDataSource(dataSource);
    config.setMaximumPoolSize(poolSize);
    config.setMinimumIdle(1);
    config.setInitializationFailTimeout(-1);
    config.setConnectionTimeout(TimeUnit.SECONDS.toMillis(CONNECT_TIMEOUT_SECONDS));
    pool = new HikariDataSource(config);
  }

  private boolean requiresTls(Settings settings) {
    return Stream.of(dataSource.getServerNames())
        .anyMatch(
            host -> {
              try {
                return NettyRuntime.mayUseTls(settings, host + ":0");
              } catch (UnknownHostException e) {
                return !settings.getString(Setting.TLS_MODE).equalsIgnoreCase("off");
              }
            });
  }

  Connection borrowConnection() throws SQLException {
    return pool.getConnection();
  }

  /** Opens a connection outside the pool, without autocommit. */
  Connection openTransaction() throws SQLException {
    Connection connection = dataSource.getConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  /** Makes later statements connect again, which finds the current primary. */
  void evictConnections() {
    pool.getHikariPoolMXBean().softEvictConnections();
  }

  DurabilityCheck getDurabilityCheck() {
    return durabilityCheck;
  }

  static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first value of the result, or the empty string if there is none. */
  static String queryText(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? Objects.requireNonNullElse(result.getString(1), "") : "";
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
