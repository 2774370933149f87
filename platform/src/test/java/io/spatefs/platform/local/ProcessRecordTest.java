package io.spatefs.platform.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ProcessRecordTest {
  /** The record's temporary file is a FIFO, so its write blocks until this test reads it. */
  @Test
  void commandRunsOnlyAfterItsRecordIsWritten(@TempDir Path directory) throws Exception {
    Path record = directory.resolve("role.process");
    assertThat(new ProcessBuilder("mkfifo", record + ".tmp").start().waitFor()).isZero();
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<Process> process =
          executor.submit(
              () ->
                  ProcessRecord.startProcess(
                      record, new ProcessBuilder("test", "-e", record.toString())));
      // Gives a command that does not wait the time to fail.
      Thread.sleep(300);
      assertThat(Files.readAllLines(Path.of(record + ".tmp"))).hasSize(2);
      assertThat(process.get().waitFor()).isZero();
    }
  }

  @Test
  void recordOfAnEarlierReleaseMatchesAfterAClockStepAndAJdkUpdate(@TempDir Path directory)
      throws IOException {
    Process process = new ProcessBuilder("sleep", "--", "100").start();
    try {
      Path record = directory.resolve("role.process");
      Files.writeString(record, process.pid() + "\n2001-01-01T00:00:00Z\n/old/sleep -- 100\n");
      assertThat(ProcessRecord.findProcess(record)).contains(process.toHandle());
      Files.writeString(record, process.pid() + "\nanother-boot 1\n");
      assertThat(ProcessRecord.findProcess(record)).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }
}
