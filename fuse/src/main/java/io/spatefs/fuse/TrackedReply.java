package io.spatefs.fuse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.fuse.libfuse.CallingThread.ThreadState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A reply that changes the kernel's inode when its caller wakes up, which the mount is not told.
 * The change is complete once the caller sleeps again, or a {@link LockBarrier} of its lock
 * completes.
 */
final class TrackedReply implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** For a caller that /proc does not show. The waiter itself may be blocking the barrier. */
  private static final Duration HIDDEN_CALLER_TIMEOUT = Duration.ofMillis(200);

  private final CallingThread caller;
  private final Supplier<CompletableFuture<Void>> barrier;
  private final CompletableFuture<Long> sentNanos = new CompletableFuture<>();
  private volatile boolean applied;

  TrackedReply(CallingThread caller, Supplier<CompletableFuture<Void>> barrier) {
    this.caller = caller;
    this.barrier = barrier;
  }

  /** Records that the reply was sent, or that the request has failed. */
  @Override
  public void close() {
    sentNanos.complete(System.nanoTime());
  }

  boolean isApplied() {
    return applied;
  }

  void awaitApplied() {
    long startNanos = sentNanos.join();
    CompletableFuture<Void> unlocked = null;
    while (!applied) {
      ThreadState state = caller.readState();
      Duration timeout =
          switch (state) {
            case RUNNING -> TIMEOUT;
            case UNKNOWN -> HIDDEN_CALLER_TIMEOUT;
            case SLEEPING, UNINTERRUPTIBLE -> Duration.ZERO;
          };
      if (System.nanoTime() - startNanos >= timeout.toNanos()
          || (unlocked != null && unlocked.isDone())) {
        applied = true;
      } else {
        unlocked = unlocked == null ? barrier.get() : unlocked;
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }
}
