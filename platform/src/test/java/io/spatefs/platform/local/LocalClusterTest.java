package io.spatefs.platform.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  /** Nothing would resume a paused invoker if the command were interrupted. */
  @Test
  @Timeout(60)
  void invokerHasExitedBeforeItsNamenodesAreListed(@TempDir Path directory) throws Exception {
    Path invokerRecord =
        Files.createDirectory(directory.resolve("run")).resolve("invoker-0.process");
    Process invoker = ProcessRecord.startProcess(invokerRecord, new ProcessBuilder("sleep", "100"));
    try {
      Path fifo = Files.createDirectory(directory.resolve("invoker-0")).resolve("namenode.process");
      assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
      FutureTask<Boolean> down =
          new FutureTask<>(
              () -> {
                LocalCluster.open(directory).close();
                return true;
              });
      Thread.ofPlatform().daemon().start(down);

      try (OutputStream _ = Files.newOutputStream(fifo)) {
        Files.delete(fifo);
        assertThat(ProcessRecord.findProcess(invokerRecord)).isEmpty();
      }
      down.get();
    } finally {
      invoker.destroyForcibly();
    }
  }
}
