package io.spatefs.bench.command;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** Turns SIGINT and SIGTERM into a signal, and delays the JVM's exit until {@link #close}. */
final class InterruptHandler implements AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private final CompletableFuture<Void> interruption = new CompletableFuture<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  InterruptHandler() {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (closed.getCount() > 0) {
                    interruption.complete(null);
                    var _ = Uninterruptibles.awaitUninterruptibly(closed, EXIT_TIMEOUT);
                  }
                }));
  }

  CompletableFuture<Void> getInterruption() {
    return interruption;
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
