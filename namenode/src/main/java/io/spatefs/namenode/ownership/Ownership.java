package io.spatefs.namenode.ownership;

import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.wire.HandoffRequest;
import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.PartitionHandoff;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.RoutedInstance;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which partitions this instance owns, and where requests for the others go.
 *
 * <p>A partition is not owned, then being acquired, serving, perhaps draining for a handoff, and
 * not owned again. It can be abandoned in any state, which is always safe.
 */
public final class Ownership {
  /** Deferred writes wait one to two rounds for a commit to join. */
  private static final Duration FLUSH_ROUND = Duration.ofMillis(100);

  private static final int FLUSH_STEPS_PER_ROUND = 4;

  /** A successor's table never arrives if it is lost with the successor and all coordinators. */
  private static final Duration SUCCESSOR_TIMEOUT = Duration.ofSeconds(3);

  private final Instance instance;
  private final Listener listener;
  private final HandoffReceiver handoffs;
  private final @Nullable OwnedPartition[] owned;
  private final Map<Integer, Acquisition> acquisitions = new HashMap<>();

  /** Partitions handed to an instance that has a newer routing table than this one. */
  private final Map<Integer, HandoffRequest> successors = new HashMap<>();

  private final Map<Integer, WaitList> routeWaiters = new LinkedHashMap<>();

  /** Per partition, the highest epoch that this instance has tried to claim. */
  private final long[] attemptedEpochs;

  /** Partitions that may have commits that are not durable. The flush timer runs only for them. */
  private final BitSet dirtyPartitions = new BitSet();

  private int ownedCount;
  private long abandonCount;

  /** The layer that runs operations. */
  public interface Listener {
    void onAcquire(OwnedPartition partition, List<PendingRecord> records);

    /** Undecided operations of a partition that has stopped serving must start again. */
    void onStopServing();
  }

  public Ownership(Instance instance, Listener listener) {
    this.instance = instance;
    this.listener = listener;
    this.handoffs = new HandoffReceiver(instance);
    this.owned = new OwnedPartition[instance.options.partitionCount()];
    this.attemptedEpochs = new long[owned.length];
  }

  /** Returns the partition if it is serving or draining. Its cache is valid in both states. */
  public @Nullable OwnedPartition getOwned(int partition) {
    return owned[partition];
  }

  public @Nullable OwnedPartition getServing(int partition) {
    OwnedPartition candidate = owned[partition];
    return candidate != null && candidate.isServing() ? candidate : null;
  }

  public void forEachServing(Consumer<OwnedPartition> action) {
    for (OwnedPartition partition : owned) {
      if (partition != null && partition.isServing()) {
        action.accept(partition);
      }
    }
  }

  public int getOwnedCount() {
    return ownedCount;
  }

  public int countUnservedPartitions() {
    return (int) acquisitions.values().stream().filter(Acquisition::isOverdue).count();
  }

  /** Returns a value that changes whenever cached state is dropped without an invalidation. */
  public long getAbandonCount() {
    return abandonCount;
  }

  /** Returns where to forward a request that is not served here, or null if it should wait. */
  public @Nullable String findOwnerAddress(int partition) {
    if (owned[partition] != null) {
      return null;
    }
    Acquisition acquisition = acquisitions.isEmpty() ? null : acquisitions.get(partition);
    if (acquisition != null) {
      return acquisition.getServingOwnerAddress();
    }
    HandoffRequest successor = successors.isEmpty() ? null : successors.get(partition);
    if (successor != null) {
      return successor.getSuccessorAddress();
    }
    RoutedInstance assigned = instance.getRouting().getOwner(partition);
    return assigned == null || assigned.getAddress().equals(instance.address)
        ? null
        : assigned.getAddress();
  }

  /** If {@code partition} is queued for a handoff to this instance, requests it next. */
  public void expediteHandoff(int partition) {
    Acquisition acquisition = acquisitions.get(partition);
    if (acquisition != null) {
      handoffs.expedite(acquisition);
    }
  }

  /** Wakes {@code waiter} when the route of {@code partition} may have changed. */
  public void awaitRoute(int partition, Waiter waiter) {
    routeWaiters.computeIfAbsent(partition, _ -> new WaitList()).add(waiter);
  }

  /** Starts to acquire what the routing table assigns, and stops for what it no longer does. */
  public void reconcile() {
    successors
        .values()
        .removeIf(request -> request.getRoutingVersion() <= instance.getRouting().getVersion());
    for (Acquisition acquisition : List.copyOf(acquisitions.values())) {
      if (!instance.isAssigned(acquisition.getPartition()) && acquisition.isFreeToCancel()) {
        cancelAcquisition(acquisition.getPartition());
      }
    }
    for (int partition = 0; partition < owned.length; partition++) {
      acquireIfAssigned(partition);
    }
    List.copyOf(routeWaiters.keySet()).forEach(this::wakeRouteWaiters);
  }

  /** Asks for the outcome of each rename whose driver in {@code previous} is no longer listed. */
  public void queryOrphanedIntents(RoutingView previous) {
    for (OwnedPartition partition : owned) {
      if (partition != null) {
        partition
            .getIntents()
            .forEach(
                (renameId, intent) -> {
                  RoutedInstance driver = previous.getOwner(renameId.getSourcePartition());
                  if (driver != null && !instance.isListed(driver.getInstanceId())) {
                    intent.wound();
                  }
                });
      }
    }
  }

  /** Drops all state of {@code partition}, and acquires it again if it is still assigned. */
  public void abandon(int partition) {
    abandonCount++;
    boolean wasActive = cancelAcquisition(partition) || owned[partition] != null;
    release(partition);
    if (wasActive) {
      // Another instance wants it, so allow for the routing table that says so to arrive.
      Duration delay = Duration.ofMillis(50 + instance.loop.getRandom().nextInt(50));
      instance.loop.schedule(delay, () -> acquireIfAssigned(partition));
    }
  }

  /** Ends a handoff: requests go to the successor until the routing table is as new as its own. */
  void releaseTo(int partition, HandoffRequest request) {
    if (request.getRoutingVersion() > instance.getRouting().getVersion()) {
      successors.put(partition, request);
      instance.loop.schedule(
          SUCCESSOR_TIMEOUT,
          () -> {
            if (successors.remove(partition, request)) {
              acquireIfAssigned(partition);
            }
          });
    }
    abandon(partition);
  }

  void beginDrain(OwnedPartition partition) {
    partition.stopServing();
    listener.onStopServing();
  }

  /**
   * Returns whether {@code epoch} is tried for the first time. The store reports a repeated claim
   * as granted, but this instance may have served that epoch, or promised never to.
   */
  boolean recordClaimAttempt(int partition, long epoch) {
    boolean first = epoch > attemptedEpochs[partition];
    attemptedEpochs[partition] = Math.max(attemptedEpochs[partition], epoch);
    return first;
  }

  void completeAcquisition(
      int index, PartitionState claimed, PartitionHandoff handoff, List<PendingRecord> records) {
    Acquisition acquisition = Objects.requireNonNull(acquisitions.remove(index));
    CommitLog log =
        new CommitLog(
            instance.loop,
            instance.store,
            instance.meter,
            index,
            claimed,
            () -> markDirty(index),
            () -> abandon(index));
    // Timestamps and outcome horizons that were stored under a fast clock outlive that clock.
    instance.lease.advanceFleetTime(log.getHeader().getFleetTimeMicros());
    instance.clock.observeTimeEpoch(log.getHeader().getTimeEpoch());
    PartitionCache cache = instance.cache.resetPartition(index, log::getDurableSequence);
    cache.restoreSnapshot(handoff, log.getHeader().getBirthWatermarkMicros());
    OwnedPartition partition =
        new OwnedPartition(index, log, cache, instance.sharers.createTable(index));
    partition.getSharers().restore(handoff, instance.id, acquisition.getBroadcast());
    owned[index] = partition;
    ownedCount++;
    listener.onAcquire(partition, records);
    wakeRouteWaiters(index);
  }

  void wakeRouteWaiters(int partition) {
    WaitList waiters = routeWaiters.remove(partition);
    if (waiters != null) {
      waiters.wakeAll();
    }
  }

  private void acquireIfAssigned(int partition) {
    if (owned[partition] != null || !instance.isAssigned(partition)) {
      return;
    }
    Holder generation = instance.getGeneration();
    if (generation != null
        && !acquisitions.containsKey(partition)
        && !successors.containsKey(partition)) {
      Acquisition acquisition = new Acquisition(instance, this, handoffs, partition, generation);
      acquisitions.put(partition, acquisition);
      acquisition.start();
    }
  }

  private boolean cancelAcquisition(int partition) {
    Acquisition acquisition = acquisitions.remove(partition);
    if (acquisition != null) {
      acquisition.cancel();
    }
    return acquisition != null;
  }

  private void release(int index) {
    OwnedPartition partition = owned[index];
    if (partition != null) {
      beginDrain(partition);
      owned[index] = null;
      ownedCount--;
      partition.getSharers().close();
      partition.getLocks().close();
      partition.getLog().close();
    }
    instance.cache.dropPartition(index);
    wakeRouteWaiters(index);
  }

  private void markDirty(int partition) {
    if (dirtyPartitions.isEmpty()) {
      scheduleFlushStep(0);
    }
    dirtyPartitions.set(partition);
  }

  private void scheduleFlushStep(int step) {
    instance.loop.schedule(
        FLUSH_ROUND.dividedBy(FLUSH_STEPS_PER_ROUND),
        () -> {
          for (int index = dirtyPartitions.nextSetBit(0);
              index >= 0;
              index = dirtyPartitions.nextSetBit(index + 1)) {
            OwnedPartition partition = owned[index];
            if (index % FLUSH_STEPS_PER_ROUND == step
                && (partition == null || partition.getLog().flushDeferred())) {
              dirtyPartitions.clear(index);
            }
          }
          if (!dirtyPartitions.isEmpty()) {
            scheduleFlushStep((step + 1) % FLUSH_STEPS_PER_ROUND);
          }
        });
  }
}
