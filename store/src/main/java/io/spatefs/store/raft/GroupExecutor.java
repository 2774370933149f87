package io.spatefs.store.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The pool for JRaft's background tasks. A proposal submits one per follower, only to send the new
 * entry, and waking a thread costs more than that. So the proposing thread runs those itself.
 */
final class GroupExecutor extends ThreadPoolExecutor {
  private static final GroupExecutor INSTANCE = new GroupExecutor();
  private static final Set<String> REGISTERED_GROUPS = ConcurrentHashMap.newKeySet();
  private static final ScopedValue<List<Runnable>> DEFERRED_TASKS = ScopedValue.newInstance();

  private GroupExecutor() {
    super(
        0,
        Integer.MAX_VALUE,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name("store-raft-", 0).daemon().factory());
  }

  /** JRaft's registry is global to the JVM, and accepts each {@code groupId} once. */
  static void registerGroup(String groupId) {
    if (REGISTERED_GROUPS.add(groupId)) {
      ThreadPoolsFactory.registerThreadPool(groupId, INSTANCE);
    }
  }

  /** Runs {@code action}, and then, with its locks released, the tasks that it has submitted. */
  static void runWithTasks(Runnable action) {
    List<Runnable> tasks = new ArrayList<>();
    ScopedValue.where(DEFERRED_TASKS, tasks).run(action);
    tasks.forEach(Runnable::run);
  }

  @Override
  public void execute(Runnable task) {
    if (DEFERRED_TASKS.isBound()) {
      DEFERRED_TASKS.get().add(task);
    } else {
      super.execute(task);
    }
  }
}
