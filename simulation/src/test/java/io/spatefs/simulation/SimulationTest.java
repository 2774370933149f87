package io.spatefs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulationTest {
  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    int exitCode = new CommandLine(new SimulateCommand()).execute("--count=300", "--threads=2");

    assertThat(exitCode)
        .as("replay the failed seed with: spate simulate --trace --seed N")
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replaysSameTraceFromSameSeed(long seed) {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();
    Simulation.Totals traced = Simulation.runSeed(seed, firstTrace::add);
    Simulation.runSeed(seed, secondTrace::add);

    assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    assertThat(Simulation.runSeed(seed, null)).isEqualTo(traced);
  }
}
