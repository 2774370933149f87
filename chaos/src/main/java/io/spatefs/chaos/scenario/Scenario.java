package io.spatefs.chaos.scenario;

import io.spatefs.chaos.load.CheckedLoad;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.util.Map;

/** A sequence of faults and checks that runs beside the checked load. Fields are its options. */
public interface Scenario {
  /** Builds what the scenario needs below {@code directory}, before the clock starts. */
  default void prepare(CheckedLoad load, SpatePath directory) {}

  /** Runs for about {@code run.duration()}, and returns additional fields of the report. */
  Map<String, Object> execute(ScenarioRun run) throws IOException;
}
