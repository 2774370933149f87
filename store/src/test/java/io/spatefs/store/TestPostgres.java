package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import io.spatefs.testing.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real PostgreSQL primary with a synchronous standby, in a temporary directory. */
public final class TestPostgres implements AutoCloseable {
  public static final int PRIMARY = 0;
  public static final int STANDBY = 1;

  /** In the URL, but it runs only after {@link #createStandby}. */
  public static final int SECOND_STANDBY = 2;

  /** PostgreSQL refuses to run as root. */
  private static final boolean NEEDS_OTHER_USER = System.getProperty("user.name").equals("root");

  private final Path directory = Files.createTempDirectory("spate-postgres-");
  private final List<String> addresses = TestPorts.findFreeAddresses(3);

  public TestPostgres() throws IOException {
    try {
      startServers();
    } catch (IOException | RuntimeException | AssertionError e) {
      close();
      throw e;
    }
  }

  private void startServers() throws IOException {
    if (NEEDS_OTHER_USER) {
      TestCluster.runCommand("chown", "nobody", directory.toString());
    }
    createPrimary(PRIMARY);
    createStandby(STANDBY, PRIMARY);
  }

  public void createPrimary(int server) throws IOException {
    runProgram("initdb", server, "--no-sync", "--no-locale", "--auth=trust", "--username=spate");
    startServer(server);
  }

  /** Returns once {@code server} can be a synchronous standby. */
  void createStandby(int server, int primary) throws IOException {
    runProgram(
        "pg_basebackup",
        server,
        "--no-sync",
        "--checkpoint=fast",
        "--write-recovery-conf",
        "--dbname=postgresql://spate@"
            + addresses.get(primary)
            + "?application_name=server"
            + server);
    startServer(server);
    executeSql(primary, "ALTER SYSTEM SET synchronous_standby_names = '*'");
    executeSql(primary, "SELECT pg_reload_conf()");
    TestCluster.pollUntil(
        "the standby is synchronous",
        () ->
            executeSql(
                primary,
                "SELECT FROM pg_stat_replication WHERE sync_state <> 'async' AND application_name = 'server"
                    + server
                    + "'"));
  }

  void requirePassword(String user) throws IOException {
    Path file = directory.resolve(PRIMARY + "/pg_hba.conf");
    Files.writeString(file, "host all " + user + " all scram-sha-256\n" + Files.readString(file));
    changeSetting("work_mem", "5MB");
  }

  static boolean isInstalled() {
    return findProgramDirectory().isPresent();
  }

  /** Searches PATH, and then Debian's directories. */
  private static Optional<Path> findProgramDirectory() {
    return Stream.concat(
            Stream.of(System.getenv().getOrDefault("PATH", "").split(":")),
            IntStream.range(13, 30).mapToObj(version -> "/usr/lib/postgresql/" + version + "/bin"))
        .map(Path::of)
        .filter(
            candidate ->
                Stream.of("initdb", "pg_ctl", "pg_basebackup")
                    .map(candidate::resolve)
                    .allMatch(Files::isExecutable))
        .findFirst();
  }

  public String getUrl() {
    return "jdbc:postgresql://"
        + String.join(",", addresses)
        + "/postgres?user=spate&hostRecheckSeconds=0";
  }

  public void startServer(int server) throws IOException {
    runProgram(
        "pg_ctl",
        server,
        "start",
        "--log=" + server + ".log",
        "--options=-k '' -h " + addresses.get(server).replace(":", " -p "));
  }

  /** Stops without a checkpoint, as a crash does. */
  public void stopServer(int server) throws IOException {
    runProgram("pg_ctl", server, "stop", "--mode=immediate");
  }

  /** Returns once the primary has signalled its sessions, and new ones have {@code value}. */
  void changeSetting(String name, String value) {
    executeSql("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    executeSql("SELECT pg_reload_conf()");
    TestCluster.pollUntil(
        name + " is reloaded",
        () -> executeSql("SELECT WHERE current_setting('%s') = '%s'".formatted(name, value)));
  }

  /** Overrides a part of the {@code primary_conninfo} of a standby. */
  void changeConnection(int server, String parameter) {
    executeSql(
        server,
        "ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 user=spate port=%d application_name=server%d %s'"
            .formatted(getPort(PRIMARY), server, parameter));
    executeSql(server, "SELECT pg_reload_conf()");
  }

  int getPort(int server) {
    return HostAndPort.fromString(addresses.get(server)).getPort();
  }

  void deleteServer(int server) throws IOException {
    MoreFiles.deleteRecursively(
        directory.resolve(String.valueOf(server)), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  public void promoteStandby() throws IOException {
    runProgram("pg_ctl", STANDBY, "promote");
  }

  /** Runs {@code sql} on the primary, and returns whether it gave a row. */
  boolean executeSql(String sql) {
    return executeSql(getUrl() + "&targetServerType=primary", sql);
  }

  boolean executeSql(int server, String sql) {
    return executeSql("jdbc:postgresql://" + addresses.get(server) + "/postgres?user=spate", sql);
  }

  static boolean executeSql(String url, String sql) {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void runProgram(String name, int server, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(NEEDS_OTHER_USER ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(findProgramDirectory().orElseThrow().resolve(name).toString());
    command.add("--pgdata=" + server);
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.onExit().join().exitValue()).as("%s", output).isZero();
  }

  @Override
  public void close() throws IOException {
    for (int server : List.of(SECOND_STANDBY, STANDBY, PRIMARY)) {
      if (Files.exists(directory.resolve(server + "/postmaster.pid"))) {
        stopServer(server);
      }
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Accepts connections at the address of a stopped server, and answers none. */
  ServerSocket listenSilently(int server) throws IOException {
    return new ServerSocket(getPort(server), 50, InetAddress.getLoopbackAddress());
  }
}
