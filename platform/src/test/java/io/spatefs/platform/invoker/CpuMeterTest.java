package io.spatefs.platform.invoker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuMeterTest {
  @Test
  void stealIsKeptWhileIdleAndReplacedUnderLoad(@TempDir Path directory) throws IOException {
    Path statFile = directory.resolve("stat");
    CpuMeter meter = new CpuMeter(statFile, 1);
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

  @ParameterizedTest
  @CsvSource({"4, 2", "3, 1", "1, 0"})
  void countsTheUsableCoresThatWereIdleInTheLastSecond(
      int usableCoreCount, int expectedCount, @TempDir Path directory) throws IOException {
    Path statFile = directory.resolve("stat");
    String coreLines = "cpu0 0\ncpu1 0\ncpu2 0\ncpu3 0\nintr 0\n";
    CpuMeter meter = new CpuMeter(statFile, usableCoreCount);
    Files.writeString(statFile, "cpu  9000 0 0 0 0 0 0 0 0 0\n" + coreLines);
    meter.takeSample();

    Files.writeString(statFile, "cpu  9000 0 0 40 0 0 0 0 0 0\n" + coreLines);
    meter.takeSample();
    assertThat(meter.getIdleCoreCount()).isZero();

    Files.writeString(statFile, "cpu  9100 0 0 210 10 0 0 120 0 0\n" + coreLines);
    meter.takeSample();
    assertThat(meter.getIdleCoreCount()).isEqualTo(expectedCount);
  }
}
