package io.spatefs.namenode.coherence;

import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.LeaseId;
import org.jspecify.annotations.Nullable;

/** Has every lease holder drop its copies from a partition whose sharers are unknown (C5). */
public final class TakeoverBroadcast {
  private final WaitList waiters = new WaitList();
  private boolean completed;

  private TakeoverBroadcast() {}

  /**
   * Requires that no earlier owner of {@code partition} can still share an entry.
   *
   * @param revoked a holder whose revocation has just dropped its copies, or null
   */
  public static TakeoverBroadcast start(
      SharerRegistry registry, int partition, @Nullable LeaseId revoked) {
    TakeoverBroadcast broadcast = new TakeoverBroadcast();
    registry
        .getInvalidator()
        .invalidateEverywhere(
            partition,
            revoked,
            () -> {
              broadcast.completed = true;
              broadcast.waiters.wakeAll();
            });
    return broadcast;
  }

  /** Returns the list in which to wait, or null once no copy from an earlier epoch exists. */
  @Nullable WaitList findQueue() {
    return completed ? null : waiters;
  }
}
