package io.spatefs.namenode.wait;

import java.util.ArrayList;
import java.util.List;

/** Waiters for one event, in arrival order. */
public final class WaitList {
  private List<Waiter> waiters = List.of();
  private int pruneThreshold = 16;

  public void add(Waiter waiter) {
    if (waiters.isEmpty()) {
      waiters = new ArrayList<>(2);
    } else if (waiters.size() >= pruneThreshold) {
      // During an outage the event never comes, while waiters keep timing out.
      waiters.removeIf(Waiter::isDone);
      pruneThreshold = 16 + 2 * waiters.size();
    }
    waiters.add(waiter);
  }

  public boolean isEmpty() {
    return waiters.isEmpty();
  }

  public void wakeAll() {
    List<Waiter> woken = waiters;
    waiters = List.of();
    woken.forEach(Waiter::wake);
  }
}
