package io.spatefs.platform.invoker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
  @Test
  void busyPercentFollowsRecentSamplesAndIncludesSteal(@TempDir Path directory) throws IOException {
    Path statFile = directory.resolve("stat");
    CpuMeter meter = new CpuMeter(statFile);
    for (int ticks = 10; ticks <= 300; ticks += 10) {
      Files.writeString(
          statFile, "cpu  %d 0 0 %d 0 0 0 %d 0 0\n".formatted(2 * ticks, 900_000 + ticks, ticks));
      meter.takeSample();
    }
    assertThat(meter.getBusyPercent()).isEqualTo(75);
  }

  @Test
  void stealIsKeptWhileIdleAndReplacedUnderLoad(@TempDir Path directory) throws IOException {
    Path statFile = directory.resolve("stat");
    CpuMeter meter = new CpuMeter(statFile);
    meter.takeSample();
    assertThat(meter.getStealPercent()).isZero();

    Files.writeString(statFile, "cpu  300 0 200 9000 50 0 100 400 0 0\ncpu0 1 0 0 0 0 0 0 0 0 0\n");
    meter.takeSample();
    assertThat(meter.getStealPercent()).isEqualTo(40);

    Files.writeString(statFile, "cpu  310 0 200 900000 50 0 100 400 0 0\n");
    meter.takeSample();
    assertThat(meter.getStealPercent()).isEqualTo(40);

    Files.writeString(statFile, "cpu  90310 0 200 900000 50 0 100 10400 0 0\n");
    meter.takeSample();
    assertThat(meter.getStealPercent()).isEqualTo(10);
  }
}
