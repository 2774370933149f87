package io.spatefs.namenode.grant;

import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The flag in a partition's header that tells its next owner that clients may hold grants (M3).
 * Partitions without it are taken over without a wait.
 */
final class GrantMarker {
  /** While the store is slower than this, reads are answered without a grant. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMillis(50);

  private static final long UNMARKED = Long.MAX_VALUE;

  private final EventLoop loop;
  private final CommitLog log;

  /** The commit that stores the flag. */
  private long sequence;

  private @Nullable WaitList commitWaiters;

  GrantMarker(EventLoop loop, CommitLog log) {
    this.loop = loop;
    this.log = log;
    sequence = log.getHeader().getHasCacheGrants() ? 0 : UNMARKED;
  }

  boolean isDurable() {
    return sequence <= log.getDurableSequence();
  }

  /** Stores the flag if necessary. Returns the list in which to wait for that, or null. */
  @Nullable WaitList setFlag() {
    if (sequence == UNMARKED) {
      log.getHeader().setHasCacheGrants(true);
      sequence = log.appendFence();
      log.flush(sequence);
      WaitList waiters = new WaitList();
      commitWaiters = waiters;
      Waiter completion =
          new Waiter(
              () -> {
                commitWaiters = null;
                waiters.wakeAll();
              });
      log.awaitDurable(sequence, _ -> completion.wake());
      loop.schedule(COMMIT_TIMEOUT, completion::wake);
    }
    return commitWaiters;
  }

  void clearFlag() {
    if (sequence != UNMARKED) {
      sequence = UNMARKED;
      log.getHeader().clearHasCacheGrants();
      log.appendFence();
    }
  }
}
