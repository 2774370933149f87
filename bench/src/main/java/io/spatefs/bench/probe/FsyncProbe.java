package io.spatefs.bench.probe;

import io.spatefs.bench.report.Latencies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/** Times what a log does to make one record durable. */
public final class FsyncProbe {
  private static final int RECORD_BYTES = 4096;

  private FsyncProbe() {}

  public static Latencies measureLatencies(Path directory, Duration duration) throws IOException {
    Latencies latencies = new Latencies();
    try (FileChannel log =
        FileChannel.open(
            Files.createTempFile(directory, "fsync-probe", null),
            StandardOpenOption.APPEND,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      long endNanos = System.nanoTime() + duration.toNanos();
      for (long startNanos = System.nanoTime();
          startNanos - endNanos < 0;
          startNanos = System.nanoTime()) {
        log.write(ByteBuffer.allocate(RECORD_BYTES));
        log.force(false);
        latencies.recordMicros((System.nanoTime() - startNanos) / 1000);
      }
    }
    return latencies;
  }
}
