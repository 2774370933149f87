package io.spatefs.namenode.cache;

import io.spatefs.namenode.wait.WaitList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A sharer's fetches from one partition that name the directory by its path, because its id is not
 * known yet. No invalidation can be matched to them, so any invalidation voids them all (C3).
 */
public final class Prefetches {
  /** The entry {@code name} of the directory whose path has {@code pathHash}. */
  public record Key(int pathHash, Name name) {}

  private final Map<Key, WaitList> pending = new LinkedHashMap<>(2);

  /** Returns the waiters of the prefetch of {@code key}, or null if none is in flight. */
  public @Nullable WaitList find(Key key) {
    return pending.get(key);
  }

  /** Returns the waiters of a new prefetch, or null if one of {@code key} is in flight. */
  public @Nullable WaitList begin(Key key) {
    WaitList waiters = new WaitList();
    return pending.putIfAbsent(key, waiters) == null ? waiters : null;
  }

  /** Unless the prefetch has been voided, runs {@code applyResult} and wakes its waiters. */
  public void end(Key key, WaitList waiters, Runnable applyResult) {
    if (pending.remove(key, waiters)) {
      applyResult.run();
      waiters.wakeAll();
    }
  }

  void voidAll() {
    List<WaitList> voided = List.copyOf(pending.values());
    pending.clear();
    voided.forEach(WaitList::wakeAll);
  }
}
