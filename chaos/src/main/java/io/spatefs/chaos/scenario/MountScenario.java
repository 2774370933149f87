package io.spatefs.chaos.scenario;

import io.spatefs.chaos.fault.MountProcess;
import io.spatefs.chaos.fault.UndoLog;
import io.spatefs.chaos.history.Operation;
import io.spatefs.chaos.load.Tasks;
import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.cache.CacheStatistics;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/**
 * Renames a directory that many clients cache, and then changes files that a frozen mount caches. A
 * read that starts after a write's reply must show that write.
 */
public final class MountScenario implements Scenario {
  private static final int PHASE_COUNT = 3;
  private static final int SESSIONS_PER_EVENT_LOOP = 250;

  /** Keeps a session's leases renewed. */
  private static final Duration SESSION_POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration MOUNT_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = "--sessions",
      paramLabel = "N",
      defaultValue = "1000",
      description = "Clients that cache the renamed directory, each with its own connections.")
  int sessionCount;

  @Option(
      names = "--pause",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "How long the mount is frozen.")
  Duration pause = Duration.ZERO;

  private final Map<String, Object> fields = new LinkedHashMap<>();

  private interface Reader {
    boolean exists(SpatePath path) throws IOException;
  }

  /** An entry that is renamed from one number to the next, and the readers that poll it. */
  private static final class PolledEntry implements AutoCloseable {
    private final ScenarioRun run;
    private final SpatePath parent;
    private final CompletableFuture<Void> pollers;
    private final LongAdder readCount = new LongAdder();
    private final AtomicInteger startedNumber = new AtomicInteger();
    private final AtomicInteger acknowledgedNumber = new AtomicInteger();
    private volatile boolean stopped;

    PolledEntry(ScenarioRun run, String name, List<Reader> readers, Duration interval) {
      this.run = run;
      parent = run.directory().resolve(name);
      run.load().createDirectory(parent);
      run.load().createDirectory(parent.resolve("0"));
      run.load()
          .executeSetup(
              Requests.create(parent.resolve("0/file"), Requests.DEFAULT_FILE_MODE, false));
      pollers = Tasks.startAll(readers.size(), index -> pollEntry(readers.get(index), interval));
    }

    /** Gives the readers time to cache the entry. Returns the rename's latency in milliseconds. */
    double renameAfter(Duration delay) {
      Tasks.sleepFor(delay);
      int number = startedNumber.incrementAndGet();
      Operation rename =
          run.expectStatus(
              Status.OK, Requests.rename(getDirectory(number - 1), getDirectory(number), false));
      acknowledgedNumber.set(number);
      return ScenarioRun.getMillis(rename);
    }

    private SpatePath getDirectory(int number) {
      return parent.resolve(Integer.toString(number));
    }

    private void pollEntry(Reader reader, Duration interval) {
      for (int number = 0; !stopped; Tasks.sleepFor(interval)) {
        SpatePath file = getDirectory(number).resolve("file");
        boolean moved = acknowledgedNumber.get() > number;
        try {
          boolean exists = reader.exists(file);
          if (exists ? moved : startedNumber.get() == number) {
            run.results()
                .recordViolation(
                    file + (exists ? " exists after" : " is missing before") + " its rename");
          }
          number += exists ? 0 : 1;
          readCount.increment();
        } catch (IOException e) {
          run.results().recordViolation("cannot stat " + file + ": " + e);
          return;
        }
      }
    }

    @Override
    public void close() {
      Tasks.sleepFor(WRITE_INTERVAL);
      stopped = true;
      pollers.join();
    }
  }

  @Override
  public Map<String, Object> execute(ScenarioRun run) throws IOException {
    renameSharedDirectory(run);
    run.phases().beginPhase("frozen_mount");
    fields.put("fuse_available", MountProcess.isAvailable(run.settings()));
    if (MountProcess.isAvailable(run.settings())) {
      freezeMount(run);
    } else {
      freezeClient(run);
    }
    return fields;
  }

  private void renameSharedDirectory(ScenarioRun run) {
    List<NettyRuntime> runtimes =
        Stream.generate(() -> NettyRuntime.createClient(run.settings(), run.token()))
            .limit(Math.ceilDiv(sessionCount, SESSIONS_PER_EVENT_LOOP))
            .toList();
    List<SpateClient> clients =
        IntStream.range(0, sessionCount)
            .mapToObj(index -> connectClient(run, runtimes.get(index % runtimes.size())))
            .toList();
    List<Double> latencies = new ArrayList<>();
    try (var entry =
        new PolledEntry(
            run,
            "shared",
            clients.stream().map(MountScenario::createReader).toList(),
            SESSION_POLL_INTERVAL)) {
      Tasks.sleepUntil(run.beginPhase("warmup", PHASE_COUNT));
      long endNanos = run.beginPhase("shared_directory", PHASE_COUNT);
      do {
        latencies.add(entry.renameAfter(WRITE_INTERVAL));
      } while (System.nanoTime() - endNanos < 0);
    } finally {
      clients.forEach(SpateClient::close);
      runtimes.forEach(NettyRuntime::close);
    }
    List<CacheStatistics> statistics =
        clients.stream().map(client -> client.openCache().getStatistics()).toList();
    fields.put("shared_rename_latencies_ms", latencies);
    fields.put("shared_rename_max_ms", Collections.max(latencies));
    fields.put("session_hit_count", statistics.stream().mapToLong(CacheStatistics::hitCount).sum());
    fields.put(
        "session_invalidation_count",
        statistics.stream().mapToLong(CacheStatistics::invalidationCount).sum());
  }

  private void freezeMount(ScenarioRun run) throws IOException {
    UndoLog undoLog = run.fleet().getUndoLog();
    MountProcess mount = new MountProcess(run.settings(), run.token());
    try (var _ = undoLog.addEntry(mount::close)) {
      Reader reader =
          path -> {
            try {
              return Files.readAttributes(mount.resolvePath(path), BasicFileAttributes.class)
                  .isRegularFile();
            } catch (NoSuchFileException e) {
              return false;
            }
          };
      renameDuringFreeze(run, reader, () -> mount.freeze(undoLog));
    }
  }

  /** Without FUSE, a client whose event loop is blocked stands in for the mount. */
  private void freezeClient(ScenarioRun run) throws IOException {
    try (NettyRuntime runtime = NettyRuntime.createClient(run.settings(), run.token());
        SpateClient client = connectClient(run, runtime)) {
      renameDuringFreeze(
          run,
          createReader(client),
          () -> {
            Semaphore wakeUp = new Semaphore(0);
            runtime.execute(wakeUp::acquireUninterruptibly);
            return run.fleet().getUndoLog().addEntry(wakeUp::release);
          });
    }
  }

  private interface Freezer {
    UndoLog.Entry freeze() throws IOException;
  }

  private void renameDuringFreeze(ScenarioRun run, Reader reader, Freezer freezer)
      throws IOException {
    try (var first = new PolledEntry(run, "first", List.of(reader), MOUNT_POLL_INTERVAL);
        var second = new PolledEntry(run, "second", List.of(reader), MOUNT_POLL_INTERVAL)) {
      Tasks.sleepFor(WRITE_INTERVAL);
      run.injectFault(
          "freeze_mount",
          () -> {
            long wakeNanos = System.nanoTime() + pause.toNanos();
            try (var _ = freezer.freeze()) {
              long readCount = first.readCount.sum();
              fields.put("frozen_first_write_ms", first.renameAfter(Duration.ZERO));
              fields.put("frozen_second_write_ms", second.renameAfter(Duration.ZERO));
              Tasks.sleepUntil(wakeNanos);
              fields.put("frozen_read_count", first.readCount.sum() - readCount);
            }
          });
    }
  }

  private static SpateClient connectClient(ScenarioRun run, NettyRuntime runtime) {
    return new SpateClient(AsyncSpateClient.connect(run.settings(), runtime));
  }

  private static Reader createReader(SpateClient client) {
    return path -> {
      CacheAnswer answer = client.executeCached(Requests.stat(path));
      return answer.getReply().getStatus() != Status.NOT_FOUND
          && !answer.requireOk().getAttributes().isEmpty();
    };
  }
}
