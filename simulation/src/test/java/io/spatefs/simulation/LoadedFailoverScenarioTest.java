package io.spatefs.simulation;

import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static io.spatefs.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the longest operation of direct and light sessions that each have many in flight. */
class LoadedFailoverScenarioTest {
  private static final int FAULT_COUNT = 4;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(6, 64));

  /** A {@code freezeMillis} of 0 kills the instance. */
  @ParameterizedTest(name = "freezeMillis={0}")
  @CsvSource({"0,200", "280,450", "20000,450"})
  void lostInstanceStallsEveryOperationBriefly(long freezeMillis, long maxStallMillis) {
    SteadyLoad load = new SteadyLoad(scenario);
    scenario.scheduler.runFor(3 * SECOND);

    for (SimulatedProcess target : scenario.cluster.getNamenodes().subList(0, FAULT_COUNT)) {
      if (freezeMillis == 0) {
        target.crash();
      } else {
        target.freeze(freezeMillis * MILLISECOND, StoppedClocks.NONE);
      }
      scenario.scheduler.runFor(3 * SECOND);
    }
    load.stopWorkers();

    assertThat(load.takeLongestLatency()).isLessThan(Duration.ofMillis(maxStallMillis));
  }
}
