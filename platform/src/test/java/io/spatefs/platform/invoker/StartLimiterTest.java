package io.spatefs.platform.invoker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StartLimiterTest {
  @Test
  void saturatedMachineWithAnInstancePerCoreStartsOnePerSecond() {
    assertThat(countStartsInFiveSeconds(1.0, 32, 0)).isEqualTo(5);
  }

  @Test
  void loadDoesNotDelayInstancesThatHaveACoreEach() {
    assertThat(countStartsInFiveSeconds(1.0, 31, 0)).isEqualTo(500);
  }

  @Test
  void concurrentStartsAreLimitedToAThirdOfTheCores() {
    assertThat(countStartsInFiveSeconds(0.0, 10, 10)).isZero();
  }

  private static long countStartsInFiveSeconds(
      double cpuLoad, int runningCount, int startingCount) {
    StartLimiter limiter = new StartLimiter(32, () -> cpuLoad, 0);
    return LongStream.range(100, 600)
        .filter(tick -> limiter.tryStart(runningCount, startingCount, tick * 10_000_000))
        .count();
  }
}
