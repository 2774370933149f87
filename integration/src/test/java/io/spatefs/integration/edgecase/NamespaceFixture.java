package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.integration.Cli;
import io.spatefs.integration.SharedCluster;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/**
 * Two sessions and an empty directory. After each test, stat must agree with list; after each
 * class, fsck must find every entry reachable, no cycle and no duplicate id.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class NamespaceFixture {
  private static final AtomicInteger ROOT_COUNT = new AtomicInteger();
  private static final int BATCH_SIZE = 10_000;
  private static final int MAX_CHECKED_CHILD_COUNT = 50_000;

  /** A loop bounds its handshakes, so several loops are harder for the servers. */
  private static final int SESSIONS_PER_LOOP = Integer.getInteger("sessionsPerLoop", 500);

  private final List<NettyRuntime> runtimes = new ArrayList<>();

  SpateClient first;
  SpateClient second;
  String root;

  /** One of many concurrent tasks. */
  interface IndexedTask<T> {
    T run(int index) throws Exception;
  }

  LocalCluster getCluster() throws IOException {
    return SharedCluster.get();
  }

  @BeforeEach
  void openSessions() throws IOException {
    first = SpateClient.connect(getCluster().loadSettings());
    second = SpateClient.connect(loadLightSettings());
    root = "/edge-case-" + ROOT_COUNT.incrementAndGet();
    first.mkdir(root);
  }

  @AfterEach
  void checkStatAgreesWithList() throws Exception {
    runtimes.forEach(NettyRuntime::close);
    runtimes.clear();
    try (SpateClient _ = first;
        SpateClient _ = second) {
      checkSubtree(root);
    }
  }

  @AfterAll
  void runFsck() throws IOException {
    Cli.runInProcess(getCluster(), "fsck").requireOutput();
  }

  /** A light session enters through any namenode, so it uses other servers than a direct one. */
  Settings loadLightSettings() throws IOException {
    return getCluster().loadSettings().with(Setting.CLIENT_MODE, "light");
  }

  List<String> listNames(String directory) throws IOException {
    return first.list(directory).stream().map(DirectoryEntry::name).toList();
  }

  /** Creates {@code directory} with {@code fileCount} files, and returns their sorted names. */
  List<String> createFiles(String directory, int fileCount) throws Exception {
    first.mkdirs(directory);
    // A view, because millions of names would not fit in a small heap.
    List<String> names =
        Lists.transform(ContiguousSet.closedOpen(0, fileCount).asList(), "file-%08d"::formatted);
    for (List<String> batch : Lists.partition(names, BATCH_SIZE)) {
      runConcurrently(batch.size(), index -> first.create(directory + "/" + batch.get(index)));
    }
    return names;
  }

  /** The default delete is a stat and then a delete. Without the stat, its races are tighter. */
  static SpateClient selectClient(SpateClient client, boolean directoryTimes) {
    return directoryTimes ? client : client.withoutDirectoryTimes();
  }

  /** Returns connected light sessions with sockets of their own. They end with the test. */
  List<SpateClient> openLightSessions(int sessionCount) throws Exception {
    Settings settings = loadLightSettings();
    List<SpateClient> sessions = new ArrayList<>();
    while (sessions.size() < sessionCount) {
      if (sessions.size() % SESSIONS_PER_LOOP == 0) {
        runtimes.add(NettyRuntime.createClient(settings));
      }
      sessions.add(new SpateClient(AsyncSpateClient.connect(settings, runtimes.getLast())));
    }
    // A session's first operation also needs a socket to a coordinator.
    for (List<SpateClient> batch : Lists.partition(sessions, 100)) {
      runConcurrently(batch.size(), index -> batch.get(index).stat(root));
    }
    return sessions;
  }

  static <T> List<T> runConcurrently(int taskCount, IndexedTask<T> task) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<T>> futures =
          IntStream.range(0, taskCount)
              .mapToObj(index -> executor.submit(() -> task.run(index)))
              .toList();
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
      }
      return results;
    }
  }

  /** Runs {@code operations} at once, and returns their final statuses. */
  static List<Status> runRace(Callable<?>... operations) throws Exception {
    return runConcurrently(operations.length, index -> getStatus(operations[index]));
  }

  static Status getStatus(Callable<?> operation) throws Exception {
    try {
      operation.call();
      return Status.OK;
    } catch (OperationFailedException e) {
      return e.getStatus();
    }
  }

  private void checkSubtree(String directory) throws Exception {
    List<DirectoryEntry> children =
        first.list(directory).stream().limit(MAX_CHECKED_CHILD_COUNT).toList();
    runConcurrently(
        children.size(),
        index -> {
          DirectoryEntry child = children.get(index);
          String path = directory + "/" + child.name();
          assertThat(first.stat(path)).as(path).isEqualTo(child.attributes());
          if (child.attributes().getType() == EntryType.DIRECTORY) {
            checkSubtree(path);
          }
          return path;
        });
  }
}
