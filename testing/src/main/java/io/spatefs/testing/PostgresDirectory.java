package io.spatefs.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A temporary directory with numbered PostgreSQL servers. Closing it stops and deletes them. */
public final class PostgresDirectory implements AutoCloseable {
  /** PostgreSQL refuses to run as root. */
  private static final boolean NEEDS_OTHER_USER = System.getProperty("user.name").equals("root");

  private final Path directory = Files.createTempDirectory("spate-postgres-");

  public PostgresDirectory() throws IOException {
    if (NEEDS_OTHER_USER) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
  }

  public static boolean isInstalled() {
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

  public Path getDataDirectory(int server) {
    return directory.resolve(String.valueOf(server));
  }

  /** Its superuser is {@code spate}, without a password. */
  public void createServer(int server) throws IOException {
    runProgram("initdb", server, "--no-sync", "--no-locale", "--auth=trust", "--username=spate");
  }

  public void startServer(int server, String address) throws IOException {
    runProgram(
        "pg_ctl",
        server,
        "start",
        "--log=" + server + ".log",
        "--options=-k '' -h " + address.replace(":", " -p "));
  }

  /** Stops without a checkpoint, as a crash does. */
  public void stopServer(int server) throws IOException {
    runProgram("pg_ctl", server, "stop", "--mode=immediate");
  }

  public void runProgram(String name, int server, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(NEEDS_OTHER_USER ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(findProgramDirectory().orElseThrow().resolve(name).toString());
    command.add("--pgdata=" + server);
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.onExit().join().exitValue(), output);
  }

  @Override
  public void close() throws IOException {
    for (String name : directory.toFile().list()) {
      if (Files.exists(directory.resolve(name).resolve("postmaster.pid"))) {
        stopServer(Integer.parseInt(name));
      }
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
