package io.spatefs.platform.invoker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StealMeterTest {
  @Test
  void stealIsKeptWhileIdleAndReplacedUnderLoad(@TempDir Path directory) throws IOException {
    Path statFile = directory.resolve("stat");
    StealMeter meter = new StealMeter(statFile);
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
