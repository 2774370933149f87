package io.spatefs.bench.hdfs;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.spatefs.bench.target.ServerSample;
import io.spatefs.bench.target.SpateTarget;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.qjournal.server.JournalNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.net.NetUtils;
import org.jspecify.annotations.Nullable;

/**
 * A NameNode and three JournalNodes as child processes on loopback. The journal is the only edit
 * log, so an edit is acknowledged once two of three processes have fsynced it, as in Spate's store.
 */
final class HdfsCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int JOURNAL_NODE_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private record Server(String role, Process process, Path logFile) {}

  private final List<String> commandPrefix;
  private final Path directory;
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final Iterator<Integer> freePorts =
      NetUtils.getFreeSocketPorts(2 * (JOURNAL_NODE_COUNT + 1)).iterator();
  private final int nameNodePort = freePorts.next();

  /**
   * Keeps the data in a new directory below {@code parentDirectory}, until {@link #close}. Pins the
   * servers to {@code cpuList} unless that is null.
   */
  HdfsCluster(Path parentDirectory, @Nullable String cpuList) throws IOException {
    commandPrefix = cpuList == null ? List.of() : List.of("taskset", "--cpu-list", cpuList);
    directory = Files.createTempDirectory(parentDirectory, "hdfs-bench-").toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  void start(int handlerCount, Map<String, String> properties)
      throws IOException, InterruptedException {
    // The servers need these on the class path, and the Maven artifacts lack them.
    for (String webApplication : List.of("hdfs", "journal", "static")) {
      Files.createDirectories(directory.resolve("webapps").resolve(webApplication));
    }
    Map<Integer, Server> journalNodes = new LinkedHashMap<>();
    for (int index = 0; index < JOURNAL_NODE_COUNT; index++) {
      int port = freePorts.next();
      journalNodes.put(
          port,
          startServer(
              JournalNode.class,
              "-Xmn256m",
              List.of(
                  "-Ddfs.journalnode.rpc-address=" + HOST + ":" + port,
                  "-Ddfs.journalnode.http-address=" + HOST + ":" + freePorts.next(),
                  "-Ddfs.journalnode.edits.dir=" + directory.resolve("journal-" + index),
                  "-Ddfs.journalnode.enable.sync=false")));
    }
    for (Map.Entry<Integer, Server> node : journalNodes.entrySet()) {
      awaitPort(node.getValue(), node.getKey());
    }
    String quorum =
        journalNodes.keySet().stream()
            .map(port -> HOST + ":" + port)
            .collect(Collectors.joining(";"));
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Dfs.defaultFS=hdfs://" + HOST + ":" + nameNodePort,
                "-Ddfs.namenode.http-address=" + HOST + ":" + freePorts.next(),
                "-Ddfs.namenode.name.dir=" + directory.resolve("name").toUri(),
                "-Ddfs.namenode.edits.dir=qjournal://" + quorum + "/bench",
                // The check counts local edit directories, and there is none.
                "-Ddfs.namenode.resource.checked.volumes.minimum=0",
                "-Ddfs.namenode.fs-limits.max-directory-items=6400000",
                "-Ddfs.namenode.handler.count=" + handlerCount,
                "-Ddfs.namenode.edits.asynclogging=true",
                "-Ddfs.namenode.fslock.fair=false",
                // For a user without groups, every permission check throws and catches an
                // exception.
                "-Dhadoop.user.group.static.mapping.overrides=%1$s=%1$s"
                    .formatted(SpateTarget.DEFAULT_USER),
                "-Ddfs.namenode.top.enabled=false"));
    properties.forEach((key, value) -> options.add("-D" + key + "=" + value));
    Server format =
        startServer(
            NameNode.class,
            "-Xmn256m",
            Stream.concat(options.stream(), Stream.of("-format", "-nonInteractive")).toList());
    if (format.process.waitFor() != 0) {
      throw createStartError(format);
    }
    servers.remove(format);
    awaitPort(startServer(NameNode.class, "-Xmn2g", options), nameNodePort);
  }

  InetSocketAddress getNameNodeAddress() {
    return new InetSocketAddress(HOST, nameNodePort);
  }

  ServerSample sampleServers() {
    return new ServerSample(
        1,
        0,
        servers.stream()
            .collect(
                Collectors.toMap(
                    Server::role,
                    server -> ServerSample.readCpuMicros(server.process.toHandle()),
                    Long::sum)));
  }

  @Override
  public synchronized void close() {
    servers.forEach(server -> server.process.destroyForcibly().onExit().join());
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Server startServer(Class<?> mainClass, String heapOption, List<String> arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // The collector that needs the least CPU time.
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=4",
                heapOption,
                // Turns the audit log off too, whose level is INFO.
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                System.getProperty("java.class.path") + File.pathSeparator + directory,
                mainClass.getName()));
    command.addAll(0, commandPrefix);
    command.addAll(arguments);
    String role = mainClass.getSimpleName().toLowerCase(Locale.ROOT);
    Path logFile = Files.createTempFile(directory, role, ".log");
    Server server =
        new Server(
            role,
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start(),
            logFile);
    servers.add(server);
    return server;
  }

  private static void awaitPort(Server server, int port) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (true) {
      try {
        new Socket(HOST, port).close();
        return;
      } catch (IOException _) {
        if (server.process.waitFor(Duration.ofMillis(100)) || Instant.now().isAfter(deadline)) {
          throw createStartError(server);
        }
      }
    }
  }

  private static IOException createStartError(Server server) throws IOException {
    return new IOException(
        "the " + server.role + " did not start:\n" + Files.readString(server.logFile));
  }
}
