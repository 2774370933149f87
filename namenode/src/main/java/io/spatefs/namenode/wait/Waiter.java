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

  /** Returns an action that runs {@code callback} on its {@code count}-th run. */
  public static Runnable createCountDown(int count, Runnable callback) {
    int[] remaining = {count};
    return () -> {
      if (--remaining[0] == 0) {
        callback.run();
      }
    };
  }
}
