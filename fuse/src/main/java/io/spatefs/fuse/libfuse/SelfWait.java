package io.spatefs.fuse.libfuse;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * A system call of this process that may wait uninterruptibly for a request of its own mount. If
 * the process exits meanwhile, nothing answers that request, and the thread keeps the connection
 * open for ever. See journal/bug-stopped-mount-never-exits.md.
 */
final class SelfWait implements AutoCloseable {
  /** A request may wait for the end of an outage, which a stop must not. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Semaphore PERMITS = new Semaphore(Integer.MAX_VALUE);
  private static volatile boolean stopping;

  /** Throws once the mount is stopping, so that no reply relies on an omitted call. */
  SelfWait() {
    if (stopping || !PERMITS.tryAcquire()) {
      throw new IllegalStateException("the mount is stopping");
    }
  }

  @Override
  public void close() {
    PERMITS.release();
  }

  /** Refuses further calls, and waits for the running ones. Requests must still be served. */
  static void drainCalls() {
    stopping = true;
    var _ = Uninterruptibles.tryAcquireUninterruptibly(PERMITS, Integer.MAX_VALUE, TIMEOUT);
  }
}
