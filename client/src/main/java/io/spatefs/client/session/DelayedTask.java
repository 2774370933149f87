package io.spatefs.client.session;

import io.spatefs.client.SpateException;
import io.spatefs.client.core.DaemonThreads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A background task of which at most one run is scheduled, and at most one is running. */
final class DelayedTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(DelayedTask.class);

  static final ExecutorService THREADS = DaemonThreads.createCachedPool("spate-session");

  private final Duration delay;
  private final Action action;
  private final AtomicBoolean scheduled = new AtomicBoolean();

  interface Action {
    void run() throws SpateException;
  }

  /** A run of {@code action} that fails is repeated after {@code delay}. */
  DelayedTask(Duration delay, Action action) {
    this.delay = delay;
    this.action = action;
  }

  void schedule() {
    if (!scheduled.getAndSet(true)) {
      CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, THREADS)
          .execute(this::runAction);
    }
  }

  private synchronized void runAction() {
    scheduled.set(false);
    try {
      action.run();
    } catch (SpateException e) {
      LOGGER.debug("a background request of the session is repeated", e);
      schedule();
    } catch (IllegalStateException e) {
      LOGGER.debug("the client was closed before its files", e);
    }
  }
}
