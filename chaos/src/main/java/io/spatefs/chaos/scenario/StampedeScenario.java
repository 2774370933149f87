package io.spatefs.chaos.scenario;

import io.spatefs.chaos.load.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Grows the fleet with cold instances under steady load, then kills all instances at once. */
public final class StampedeScenario implements Scenario {
  private static final int PHASE_COUNT = 5;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--from",
      paramLabel = "N",
      description = "Instances at the start. Default: the current number.")
  @Nullable Integer initialCount;

  @Option(
      names = "--to",
      paramLabel = "N",
      description =
          "Instances after the growth, which takes a fifth of the run. Default: 3 times --from.")
  @Nullable Integer finalCount;

  @Override
  public Map<String, Object> execute(ScenarioRun run) throws IOException {
    int fromCount = initialCount != null ? initialCount : run.fleet().listServingInstances().size();
    int toCount = finalCount != null ? finalCount : 3 * fromCount;
    try (var _ = run.fleet().fixSize(fromCount)) {
      Tasks.sleepUntil(run.beginPhase("warmup", PHASE_COUNT));
      Tasks.sleepUntil(run.beginPhase("baseline", PHASE_COUNT));
      int baselineCount = run.fleet().listServingInstances().size();
      long endNanos = run.beginPhase("scale_out", PHASE_COUNT);
      run.injectFault(
          "scale_out",
          () -> {
            long stepCount =
                Math.max(1, run.duration().dividedBy(PHASE_COUNT).dividedBy(STEP_INTERVAL));
            for (long step = 1; step <= stepCount; step++) {
              run.fleet()
                  .changeFixedSize((int) (fromCount + (toCount - fromCount) * step / stepCount));
              Tasks.sleepUntil(endNanos - (stepCount - step) * STEP_INTERVAL.toNanos());
            }
          });
      Tasks.sleepUntil(run.beginPhase("scaled", PHASE_COUNT));
      List<Long> instanceIds =
          run.fleet().drawInstanceIds(Integer.MAX_VALUE, List.of(), run.random());
      long recoveryEndNanos = run.beginPhase("all_killed", PHASE_COUNT);
      run.injectFault("kill_all_instances", () -> run.fleet().killInstances(instanceIds));
      Tasks.sleepUntil(recoveryEndNanos);
      return Map.of(
          "baseline_instance_count", baselineCount, "scaled_instance_count", instanceIds.size());
    }
  }
}
