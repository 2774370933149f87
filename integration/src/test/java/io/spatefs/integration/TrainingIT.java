package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failed training only logs a warning, and leaves every spare cold. */
@Tag(FreshCluster.TAG)
class TrainingIT {
  @Test
  void wholeTrainingSucceeds() throws IOException, InterruptedException {
    Process training =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("spate.root") + "/cli/target/lib/spate.jar",
                "io.spatefs.namenode.RecordedNamenode",
                "off")
            .redirectErrorStream(true)
            .start();
    String output = training.inputReader().readAllAsString();

    assertThat(training.waitFor()).as(output).isZero();
    assertThat(output).containsPattern("The training ran [1-9]");
  }
}
