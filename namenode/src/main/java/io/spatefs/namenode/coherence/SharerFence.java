package io.spatefs.namenode.coherence;

import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.Owners;
import io.spatefs.store.MetadataStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has the store refuse the commits of instances whose copies only clocks have ended (L10). See
 * journal/sharer-fences.md.
 */
public final class SharerFence {
  private final EventLoop loop;
  private final MetadataStore store;
  private final Map<Integer, PendingFences> pendingByPartition = new HashMap<>();
  private @Nullable Batch nextBatch;

  private static final class PendingFences {
    final WaitList writers = new WaitList();
    int count;
  }

  /** Each callback gets the owners that can still commit. */
  private record Batch(Set<LeaseId> owners, List<Consumer<Set<LeaseId>>> callbacks) {}

  public SharerFence(EventLoop loop, MetadataStore store) {
    this.loop = loop;
    this.store = store;
  }

  /** Fences {@code sharer}, which may still use copies of {@code partitions}. */
  public void fenceSharer(LeaseId sharer, Set<Integer> partitions) {
    List<Runnable> completions = partitions.stream().map(this::beginFence).toList();
    submitFence(List.of(sharer), _ -> completions.forEach(Runnable::run));
  }

  /**
   * Fences the recorded owners that a takeover's broadcast does not reach. Coordinators forget a
   * paused instance when they restart, and the store does not.
   */
  void fenceUnreachedOwners(int partition, Predicate<LeaseId> isReached) {
    Runnable completion = beginFence(partition);
    submitFence(
        List.of(),
        owners -> {
          List<LeaseId> unreached = owners.stream().filter(isReached.negate()).toList();
          if (unreached.isEmpty()) {
            completion.run();
          } else {
            submitFence(unreached, _ -> completion.run());
          }
        });
  }

  /** Returns the list in which to wait, or null if no stale copy of it can lead to a commit. */
  @Nullable WaitList findQueue(int partition) {
    PendingFences pending = pendingByPartition.isEmpty() ? null : pendingByPartition.get(partition);
    return pending == null ? null : pending.writers;
  }

  /** Returns what to run when the fence is durable. */
  private Runnable beginFence(int partition) {
    PendingFences pending = pendingByPartition.computeIfAbsent(partition, _ -> new PendingFences());
    pending.count++;
    return () -> {
      if (--pending.count == 0) {
        pendingByPartition.remove(partition);
        pending.writers.wakeAll();
      }
    };
  }

  private void submitFence(Collection<LeaseId> owners, Consumer<Set<LeaseId>> callback) {
    if (nextBatch == null) {
      nextBatch = new Batch(new LinkedHashSet<>(), new ArrayList<>());
      loop.execute(this::sendBatch);
    }
    nextBatch.owners.addAll(owners);
    nextBatch.callbacks.add(callback);
  }

  private void sendBatch() {
    Batch batch = Objects.requireNonNull(nextBatch);
    nextBatch = null;
    Owners owners = Owners.newBuilder().addAllOwners(batch.owners).build();
    Set<LeaseId> unfenced = new LinkedHashSet<>();
    List<Integer> shardStarts = store.listShardStarts();
    Runnable countDown =
        Waiter.createCountDown(
            shardStarts.size(),
            () -> batch.callbacks.forEach(callback -> callback.accept(unfenced)));
    for (int shardStart : shardStarts) {
      store.fenceOwners(
          shardStart,
          owners,
          result -> {
            unfenced.addAll(result.getOwnersList());
            countDown.run();
          });
    }
  }
}
