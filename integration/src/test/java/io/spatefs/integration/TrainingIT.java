package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failed training only logs a warning, and leaves every spare cold. */
@Tag(FreshCluster.TAG)
class TrainingIT {
  @Test
  void wholeTrainingSucceeds(@TempDir Path directory) throws IOException, InterruptedException {
    Path classLog = directory.resolve("classes.log");
    Process training =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xlog:class+load:file=" + classLog,
                "-cp",
                System.getProperty("spate.root") + "/cli/target/lib/spate.jar",
                "io.spatefs.namenode.RecordedNamenode",
                "off")
            .redirectErrorStream(true)
            .start();
    String output = training.inputReader().readAllAsString();

    assertThat(training.waitFor()).as(output).isZero();
    assertThat(output).containsPattern("The training ran [1-9]");
    // The deletes of a new cluster go to the trash, so the AOT cache needs that code.
    assertThat(classLog).content().contains("io.spatefs.namenode.partition.TrashQueues");
  }
}
