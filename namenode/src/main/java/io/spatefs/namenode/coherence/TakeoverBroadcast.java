package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.RetainedCopies;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has every lease holder list or drop its copies from a partition whose sharers are unknown (C5).
 */
public final class TakeoverBroadcast {
  private final WaitList waiters = new WaitList();
  private boolean completed;
  private Map<LeaseId, RetainedCopies> unregisteredCopies = Map.of();
  private @Nullable SharerTable table;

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
            retained -> {
              broadcast.completed = true;
              broadcast.unregisteredCopies = retained;
              if (broadcast.table != null) {
                broadcast.registerCopies(broadcast.table);
              }
              broadcast.waiters.wakeAll();
            });
    return broadcast;
  }

  /** Adds the retained copies to {@code sharers}, now or when the broadcast completes. */
  void registerCopies(SharerTable sharers) {
    table = sharers;
    unregisteredCopies.forEach(
        (sharer, copies) -> {
          for (int index = 0; index < copies.getNamesCount(); index++) {
            var key =
                new EntryKey(copies.getDirectoryIds(index), Name.decode(copies.getNames(index)));
            sharers.register(key, sharer, Duration.ZERO);
          }
        });
    unregisteredCopies = Map.of();
  }

  /** Returns the list in which to wait, or null once every copy from an earlier epoch is known. */
  @Nullable WaitList findQueue() {
    return completed ? null : waiters;
  }
}
