package io.spatefs.chaos.scenario;

import io.spatefs.bench.report.Latencies;
import io.spatefs.chaos.history.Operation;
import io.spatefs.chaos.load.RecordingClient;
import io.spatefs.chaos.load.Tasks;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.wire.InstanceStatus;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import picocli.CommandLine.Option;

/**
 * Changes the mode of the directory that all load passes through, with none, one and many of its
 * sharers frozen, and then while the fleet shrinks and grows. After each write another user's
 * access below it must follow the new mode.
 */
public final class StormScenario implements Scenario {
  private static final int PHASE_COUNT = 6;
  private static final int PROBES_PER_INSTANCE = 4;
  private static final int PROBE_PARALLELISM = 64;

  /** A load report covers half a second and stays in the status for as long. */
  private static final Duration REPORT_POLL_INTERVAL = Duration.ofMillis(220);

  private static final int REPORT_POLL_COUNT = 5;

  @Option(
      names = "--frozen",
      paramLabel = "N",
      defaultValue = "20",
      description = "Sharers frozen at once in the last phase; at most half of the fleet.")
  int maxFrozenCount;

  private final List<Write> writes = new ArrayList<>();

  /** {@code sharerCount} is the most sharers that any write invalidated in the following second. */
  public record Write(int frozenCount, double latencyMs, int sharerCount) {}

  @Override
  public Map<String, Object> execute(ScenarioRun run) throws IOException {
    Token token =
        ClusterSecret.read(run.settings().getPath(Setting.SECRET_FILE))
            .issueToken("chaos-other", List.of(), false, run.duration().plusDays(1));
    int instanceCount = run.fleet().countActiveInstances();
    int frozenLimit = Math.min(maxFrozenCount, instanceCount / 2);
    Map<String, Object> fields = new LinkedHashMap<>();
    // A frozen sharer loses its lease, and an autoscaler may not replace it.
    try (var _ = run.fleet().fixSize(instanceCount);
        var otherUser = new RecordingClient(run.settings(), token)) {
      Tasks.sleepUntil(run.beginPhase("warmup", PHASE_COUNT));
      Tasks.sleepUntil(run.beginPhase("baseline", PHASE_COUNT));
      for (int frozenCount : new TreeSet<>(List.of(0, Math.min(1, frozenLimit), frozenLimit))) {
        String phase = "writes_with_" + frozenCount + "_frozen";
        long endNanos = run.beginPhase(phase, PHASE_COUNT);
        Latencies latencies = new Latencies();
        do {
          latencies.recordMicros(
              Math.round(writeAndProbe(run, otherUser, frozenCount, instanceCount) * 1e3));
        } while (System.nanoTime() - endNanos < 0);
        fields.put(phase + "_p99_ms", latencies.getPercentileMillis(99));
        fields.put(phase + "_max_ms", latencies.getPercentileMillis(100));
      }
      for (int size : List.of(Math.ceilDiv(instanceCount, 2), instanceCount)) {
        long endNanos = run.beginPhase("writes_while_resizing_to_" + size, 2 * PHASE_COUNT);
        run.injectFault("resize_fleet", () -> run.fleet().changeFixedSize(size));
        do {
          writeAndProbe(run, otherUser, 0, instanceCount);
        } while (System.nanoTime() - endNanos < 0);
      }
    }
    fields.put("storm_writes", writes);
    return fields;
  }

  /** Returns the latency of the write, in milliseconds. */
  private double writeAndProbe(
      ScenarioRun run, RecordingClient otherUser, int frozenCount, int instanceCount)
      throws IOException {
    double latencyMillis = changeMode(run, frozenCount);
    var probes =
        Tasks.startAll(1, _ -> probeAccess(run, otherUser, instanceCount * PROBES_PER_INSTANCE));
    int sharerCount = pollSharerCount(run);
    probes.join();
    writes.add(new Write(frozenCount, latencyMillis, sharerCount));
    run.results().logEvent(writes.getLast().toString());
    return latencyMillis;
  }

  private boolean grantsAccess() {
    return writes.size() % 2 == 1;
  }

  /** Returns the latency of the write, in milliseconds. */
  private double changeMode(ScenarioRun run, int frozenCount) throws IOException {
    var request =
        Requests.setAttributes(
            run.load().getDirectory(), update -> update.setMode(grantsAccess() ? 0755 : 0700));
    if (frozenCount == 0) {
      return ScenarioRun.getMillis(run.expectStatus(Status.OK, request));
    }
    long ownerId =
        run.fleet()
            .findOwner(run.load().executeSetup(Requests.stat(run.directory())))
            .getInstanceId();
    List<Operation> write = new ArrayList<>();
    run.freezeDuring(
        "freeze_" + frozenCount + "_sharers",
        run.fleet().awaitInstanceIds(frozenCount, List.of(ownerId), run.random()),
        () -> write.add(run.expectStatus(Status.OK, request)));
    return ScenarioRun.getMillis(write.getFirst());
  }

  private void probeAccess(ScenarioRun run, RecordingClient otherUser, int probeCount) {
    Tasks.runAll(
        probeCount,
        PROBE_PARALLELISM,
        index -> {
          SpatePath path =
              run.load()
                  .getGroupRoot(
                      Math.floorMod(
                          writes.size() * probeCount + index, run.load().getGroupCount()));
          run.checkStatus(
              grantsAccess() ? Status.OK : Status.PERMISSION_DENIED,
              otherUser.execute(Requests.list(path, 1)));
        });
  }

  private static int pollSharerCount(ScenarioRun run) throws IOException {
    int sharerCount = 0;
    for (int poll = 0; poll < REPORT_POLL_COUNT; poll++) {
      Tasks.sleepFor(REPORT_POLL_INTERVAL);
      for (InstanceStatus instance : run.fleet().listServingInstances()) {
        sharerCount = Math.max(sharerCount, instance.getReport().getMaxSharerCount());
      }
    }
    return sharerCount;
  }
}
