package io.spatefs.namenode.txn;

import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** When a suspended transaction runs again. Only its latest waiter resumes it. */
final class Resumption {
  private static final int MAX_DELAY_DOUBLING_COUNT = 6;

  private final EventLoop loop;
  private final Runnable resume;
  private @Nullable Waiter waiter;
  private int woundCount;
  private int overloadCount;

  Resumption(EventLoop loop, Runnable resume) {
    this.loop = loop;
    this.resume = resume;
  }

  Waiter createWaiter() {
    cancelWaiter();
    Waiter created = new Waiter(resume);
    waiter = created;
    return created;
  }

  void cancelWaiter() {
    if (waiter != null) {
      waiter.cancel();
      waiter = null;
    }
  }

  /** The delay doubles with each refusal by an {@code overloaded} peer. */
  void scheduleAfterBackoff(boolean overloaded) {
    scheduleAfterRandomDelay(overloaded ? overloadCount++ : 0);
  }

  /**
   * Repeated wounds mean that the winner needs longer, for example to fetch the rest of its path.
   */
  void scheduleAfterWound() {
    scheduleAfterRandomDelay(woundCount++ - 1);
  }

  boolean wasWounded() {
    return woundCount > 0;
  }

  private void scheduleAfterRandomDelay(int doublingCount) {
    int delayFactor = 1 << Math.clamp(doublingCount, 0, MAX_DELAY_DOUBLING_COUNT);
    loop.schedule(
        Duration.ofMillis(2 + loop.getRandom().nextInt(10 * delayFactor)), createWaiter()::wake);
  }
}
