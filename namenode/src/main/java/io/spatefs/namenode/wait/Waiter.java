package io.spatefs.namenode.wait;

import org.jspecify.annotations.Nullable;

/** A continuation that runs at most once. A cancelled waiter no longer retains its action. */
public final class Waiter {
  private @Nullable Runnable action;

  public Waiter(Runnable action) {
    this.action = action;
  }

  public void wake() {
    Runnable pending = action;
    action = null;
    if (pending != null) {
      pending.run();
    }
  }

  public void cancel() {
    action = null;
  }

  public boolean isDone() {
    return action == null;
  }
}
