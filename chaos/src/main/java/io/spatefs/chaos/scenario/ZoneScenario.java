package io.spatefs.chaos.scenario;

import io.spatefs.bench.report.Latencies;
import io.spatefs.bench.report.Timeline;
import io.spatefs.chaos.fault.LocalZone;
import io.spatefs.chaos.load.Stalls;
import io.spatefs.chaos.load.Tasks;
import io.spatefs.observability.ClusterStatus;
import io.spatefs.observability.StatusSampler;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Zones;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Cuts the power of one zone, and measures when latency and redundancy are back. */
public final class ZoneScenario implements Scenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REDUNDANCY_TIMEOUT = Duration.ofMinutes(5);

  /**
   * A p99 is normal up to this multiple of that before the loss, plus the noise of a short window.
   */
  private static final int NORMAL_P99_FACTOR = 2;

  private static final int P99_NOISE_MILLIS = 10;

  /**
   * The bound of a stall without a fault. An overloaded baseline must not make the outage normal.
   */
  private static final int MAX_NORMAL_P99_MILLIS = 350;

  private static final int WINDOW_SECONDS = 3;

  @Option(
      names = "--manual",
      description =
          "Signals nothing, and waits for you to cut and restore a zone's power. For separate machines.")
  boolean manual;

  @Option(
      names = "--rebuild",
      description =
          "Keeps the zone down until its replicas are rebuilt in a fourth one, after store.rebuild.delay.")
  boolean rebuild;

  private final Map<String, Object> fields = new HashMap<>();
  private @Nullable LocalZone zone;

  @Override
  public Map<String, Object> execute(ScenarioRun run) throws IOException {
    try (var store = new StoreAdmin(run.settings());
        var sampler = new StatusSampler(run.settings())) {
      requireReadiness(run, store, sampler);
      Tasks.sleepUntil(run.beginPhase("warmup", 10));
      long baselineEndNanos = run.beginPhase("baseline", 6);
      int baselineSecond = (int) run.results().getElapsedSeconds();
      Tasks.sleepUntil(baselineEndNanos);
      LocalZone local = zone;
      int lossSecond;
      try (var _ =
          run.fleet().getUndoLog().addEntry(local == null ? () -> {} : local::restorePower)) {
        Stalls.Fault loss = run.results().getStalls().beginFault("lose_zone");
        lossSecond = local == null ? awaitLoss(run, store) : cutPower(run, local);
        run.phases().addPhase("zone_lost", lossSecond);
        Tasks.sleepUntil(toNanos(run, lossSecond) + run.duration().toNanos() / 2);
        int endSecond = (int) run.results().getElapsedSeconds();
        if (rebuild) {
          awaitRedundancy(
              run,
              "rebuild_seconds",
              run.settings().getDuration(Setting.STORE_REBUILD_DELAY).plus(REDUNDANCY_TIMEOUT),
              () -> listStoreProblems(store.getStatus()));
        }
        loss.markEnded();
        measureRecovery(run, baselineSecond, lossSecond, endSecond);
        run.phases().beginPhase("zone_back");
      }
      long endNanos = System.nanoTime() + run.duration().toNanos() / 6;
      run.injectFault(
          "restore_zone",
          () ->
              awaitRedundancy(
                  run, "redundancy_seconds", REDUNDANCY_TIMEOUT, () -> listProblems(sampler)));
      Tasks.sleepUntil(endNanos);
    }
    return fields;
  }

  /** Another fault beside the loss of a zone could stop a shard until an operator vouches. */
  private void requireReadiness(ScenarioRun run, StoreAdmin store, StatusSampler sampler)
      throws IOException {
    StoreStatus status = store.waitUntil(StoreStatus::isHealthy, Duration.ofMinutes(1));
    List<String> risks = sampler.getStatus().zoneRisks();
    if (!risks.isEmpty()) {
      throw new IOException(String.join("; ", risks));
    }
    if (rebuild && Set.copyOf(status.getZones().values()).size() <= Zones.MIN_COUNT) {
      throw new IllegalArgumentException("--rebuild needs store nodes in more than 3 zones");
    }
    if (!manual) {
      LocalCluster cluster = LocalCluster.open(run.clusterDirectory());
      if (cluster.findAllProcesses().isEmpty()) {
        throw new IllegalArgumentException(
            run.clusterDirectory() + " holds no running local cluster; pass --manual");
      }
      zone = new LocalZone(cluster, run.random());
    }
  }

  private static long toNanos(ScenarioRun run, int second) {
    return run.results().getRecorder().getStartNanos() + TimeUnit.SECONDS.toNanos(second);
  }

  /** Returns the second of the run at whose start the power was cut. */
  private int cutPower(ScenarioRun run, LocalZone local) throws IOException {
    int second = (int) run.results().getElapsedSeconds() + 1;
    Tasks.sleepUntil(toNanos(run, second));
    int processCount = local.cutPower();
    run.results()
        .logEvent("zone " + local.getName() + " lost power, with " + processCount + " processes");
    fields.putAll(Map.of("zone", local.getName(), "lost_process_count", processCount));
    return second;
  }

  /** Returns the last second of the run in which every store node answered. */
  private static int awaitLoss(ScenarioRun run, StoreAdmin store) throws IOException {
    run.results()
        .logEvent("cut the power of a zone now, and restore it after the phase zone_back begins");
    int second = (int) run.results().getElapsedSeconds();
    long deadlineNanos = System.nanoTime() + REDUNDANCY_TIMEOUT.toNanos();
    while (store.getStatus().unreachableAddresses().isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("no store node was lost in " + REDUNDANCY_TIMEOUT.toSeconds() + " s");
      }
      second = (int) run.results().getElapsedSeconds();
      Tasks.sleepFor(POLL_INTERVAL);
    }
    run.results().logEvent("a zone lost power in second " + second);
    return second;
  }

  /** Finds the second from which the p99 is normal, both at once and for the rest of the outage. */
  private void measureRecovery(ScenarioRun run, int baselineSecond, int lossSecond, int endSecond) {
    Timeline timeline = run.results().getRecorder().getTimeline();
    BiPredicate<Integer, Integer> normal =
        (first, end) ->
            Stream.of(false, true)
                .allMatch(
                    write ->
                        isNormal(
                            timeline.sumRange(write, first, end),
                            timeline.sumRange(write, baselineSecond, lossSecond)));
    OptionalInt start =
        IntStream.rangeClosed(lossSecond, endSecond - WINDOW_SECONDS)
            .filter(
                first ->
                    normal.test(first, first + WINDOW_SECONDS) && normal.test(first, endSecond))
            .findFirst();
    int recoverySeconds = start.orElse(endSecond) - lossSecond;
    fields.putAll(
        Map.of("p99_recovered", start.isPresent(), "p99_recovery_seconds", recoverySeconds));
    run.results().getStalls().setP99RecoveryMillis(TimeUnit.SECONDS.toMillis(recoverySeconds));
  }

  private static boolean isNormal(Latencies window, Latencies baseline) {
    double maxMillis = NORMAL_P99_FACTOR * baseline.getPercentileMillis(99) + P99_NOISE_MILLIS;
    return window.getCount() > 0
        && window.getPercentileMillis(99) <= Math.min(maxMillis, MAX_NORMAL_P99_MILLIS);
  }

  private static List<String> listStoreProblems(StoreStatus status) {
    return status.isHealthy()
        ? List.of()
        : List.of("the store is not healthy: " + status.describeProblems());
  }

  private static List<String> listProblems(StatusSampler sampler) {
    ClusterStatus status = sampler.getStatus();
    return Stream.concat(status.problems().stream(), status.zoneRisks().stream()).toList();
  }

  /** Reports as {@code field} how long it takes until there are no {@code problems}. */
  private void awaitRedundancy(
      ScenarioRun run, String field, Duration timeout, Supplier<List<String>> problems) {
    long startNanos = System.nanoTime();
    for (List<String> current = problems.get(); !current.isEmpty(); current = problems.get()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        run.results()
            .recordViolation("no redundancy after " + timeout.toSeconds() + " s: " + current);
        return;
      }
      Tasks.sleepFor(POLL_INTERVAL);
    }
    run.results().logEvent("redundancy is back");
    fields.put(field, Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3);
  }
}
