package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionHandoff;
import io.spatefs.protocol.wire.SharedKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Which instances may have copies of the entries and listings of one owned partition. */
public final class SharerTable {
  /** An entry with more sharers is an ancestor of much traffic, so they are pinged first (C4). */
  private static final int PING_THRESHOLD = 3;

  private static final long PING_VALIDITY_NANOS = Duration.ofMillis(50).toNanos();

  private final SharerRegistry registry;
  private final int partition;
  private final LostSharers lostSharers = new LostSharers();

  /** In eviction order. */
  private final SequencedMap<EntryKey, Registration> registrations = new LinkedHashMap<>();

  /** Null if the sharers of the previous epoch were known. */
  private @Nullable TakeoverBroadcast takeover;

  private long byteCount;

  /**
   * The sharers of one key. None is added while it is being invalidated, so that an ACK can only
   * end the registration for which it was requested (C3).
   */
  private static final class Registration {
    final List<LeaseId> sharers = new ArrayList<>(1);
    @Nullable Round invalidation;
    @Nullable WaitList pingWaiters;
    boolean pinged;
    boolean sharedDuringPing;
    long pingNanos;

    /** From this time on the record ages. */
    long registrationNanos;

    /** No invalidation is sent before this time. */
    long holdEndNanos;
  }

  /** Writers are woken first, or else the key would be shared again before they decide. */
  private record Round(WaitList writers, WaitList fetchers) {}

  SharerTable(SharerRegistry registry, int partition) {
    this.registry = registry;
    this.partition = partition;
  }

  /** Returns the list in which to wait until {@code key} may be shared, or null if it may now. */
  public @Nullable WaitList findFetchQueue(EntryKey key) {
    Registration registration = registrations.get(key);
    return registration == null || registration.invalidation == null
        ? null
        : registration.invalidation.fetchers;
  }

  /** Requires that {@link #findFetchQueue} returned null. */
  public void register(EntryKey key, LeaseId sharer, Duration pinDuration) {
    long nowNanos = registry.getNanos();
    long pinEndNanos = nowNanos + pinDuration.toNanos();
    Registration registration = registrations.get(key);
    if (registration == null) {
      registration = new Registration();
      registration.registrationNanos = pinEndNanos;
      registration.holdEndNanos = nowNanos;
      registrations.put(key, registration);
    }
    if (pinEndNanos - registration.registrationNanos > 0) {
      registration.registrationNanos = pinEndNanos;
    }
    registration.sharedDuringPing = true;
    LeaseId interned = registry.intern(sharer);
    lostSharers.recordFetch(interned);
    for (LeaseId existing : registration.sharers) {
      if (existing == interned) {
        return;
      }
    }
    long previousBytes = measure(key, registration);
    registration.sharers.add(interned);
    addBytes(measure(key, registration) - previousBytes);
  }

  /**
   * Keeps the copies of {@code key}, which has just been registered, valid for {@code duration}.
   */
  public void holdCopies(EntryKey key, Duration duration) {
    Registration registration = Objects.requireNonNull(registrations.get(key));
    long endNanos = registry.getNanos() + duration.toNanos();
    if (endNanos - registration.holdEndNanos > 0) {
      registration.holdEndNanos = endNanos;
    }
  }

  /** Returns the list in which every write waits while a takeover is unfinished, or null. */
  public @Nullable WaitList findTakeoverQueue() {
    return takeover == null ? null : takeover.findQueue();
  }

  /** Pings the sharers of a widely shared key. Returns the list in which to wait, or null. */
  public @Nullable WaitList ping(EntryKey key) {
    Registration registration = findWithoutLostSharers(key);
    if (registration == null
        || registration.sharers.size() <= PING_THRESHOLD
        || registration.invalidation != null
        || (registration.pinged
            && registry.getNanos() - registration.pingNanos < PING_VALIDITY_NANOS)) {
      return null;
    }
    if (registration.pingWaiters == null) {
      WaitList waiters = new WaitList();
      registration.pingWaiters = waiters;
      registration.sharedDuringPing = false;
      registry
          .getInvalidator()
          .ping(
              registration.sharers,
              partition,
              revoked -> {
                removeRevokedSharers(key, registration, revoked);
                registration.pingWaiters = null;
                registration.pinged = true;
                registration.pingNanos = registry.getNanos();
                waiters.wakeAll();
              });
    }
    return registration.pingWaiters;
  }

  /** Returns the registration of {@code key}, or null if no instance can have a copy. */
  private @Nullable Registration findWithoutLostSharers(EntryKey key) {
    Registration registration = registrations.get(key);
    if (registration == null || registration.invalidation != null) {
      return registration;
    }
    for (int index = registration.sharers.size() - 1; index >= 0; index--) {
      LeaseId sharer = registration.sharers.get(index);
      if (registry.getInvalidator().isListed(sharer)) {
        continue;
      }
      if (lostSharers.isRevoked(sharer)) {
        long previousBytes = measure(key, registration);
        registration.sharers.remove(index);
        addBytes(measure(key, registration) - previousBytes);
      } else if (!lostSharers.hasRevocationBegun(sharer)) {
        revoke(sharer);
        registry.revokeFromAllTables(sharer);
      }
    }
    if (registration.sharers.isEmpty()) {
      registrations.remove(key);
      return null;
    }
    return registration;
  }

  void revoke(LeaseId sharer) {
    Runnable onCompletion = lostSharers.beginRevocation(sharer);
    if (onCompletion != null) {
      registry.getInvalidator().revoke(sharer, partition, onCompletion);
    }
  }

  /**
   * Removes sharers revoked during the ping, so that the invalidation need not wait for them.
   * Skipped if the key was fetched meanwhile.
   */
  private void removeRevokedSharers(
      EntryKey key, Registration registration, List<LeaseId> revoked) {
    if (!registration.sharedDuringPing
        && registrations.get(key) == registration
        && revoked.size() < registration.sharers.size()) {
      long previousBytes = measure(key, registration);
      registration.sharers.removeAll(revoked);
      addBytes(measure(key, registration) - previousBytes);
    }
  }

  /** Invalidates the copies of {@code key}. Returns the list in which to wait, or null if none. */
  public @Nullable WaitList invalidate(EntryKey key) {
    // A takeover may still add sharers, and none may be added during an invalidation (C3).
    WaitList takeoverQueue = findTakeoverQueue();
    if (takeoverQueue != null) {
      return takeoverQueue;
    }
    Registration registration = findWithoutLostSharers(key);
    if (registration == null) {
      return null;
    }
    if (registration.invalidation != null) {
      return registration.invalidation.writers;
    }
    Round round = new Round(new WaitList(), new WaitList());
    addBytes(-measure(key, registration));
    registration.invalidation = round;
    registry.getMeter().recordInvalidation(registration.sharers.size());
    long holdNanos = registration.holdEndNanos - registry.getNanos();
    if (holdNanos > 0) {
      registry
          .getLoop()
          .schedule(Duration.ofNanos(holdNanos), () -> sendInvalidation(key, registration, round));
    } else {
      sendInvalidation(key, registration, round);
    }
    return round.writers;
  }

  private void sendInvalidation(EntryKey key, Registration registration, Round round) {
    registry
        .getInvalidator()
        .invalidate(
            registration.sharers,
            partition,
            key,
            () -> {
              registrations.remove(key);
              round.writers.wakeAll();
              round.fetchers.wakeAll();
            });
  }

  public boolean isShared(EntryKey key) {
    return registrations.containsKey(key);
  }

  /** Forgets the sharers of {@code key}, whose copies no path leads to any more. */
  public void removeUnreachable(EntryKey key) {
    Registration registration = registrations.get(key);
    if (registration != null && registration.invalidation == null) {
      registrations.remove(key);
      addBytes(-measure(key, registration));
    }
  }

  /**
   * Takes over the sharers of the previous epoch (C6). If they are unknown, writes wait for {@code
   * started}, or else for a new broadcast.
   */
  public void restore(
      PartitionHandoff handoff, long ownInstanceId, @Nullable TakeoverBroadcast started) {
    if (!handoff.getSharersKnown()) {
      takeover = started != null ? started : TakeoverBroadcast.start(registry, partition, null);
      takeover.registerCopies(this);
    }
    for (SharedKey shared : handoff.getSharedKeysList()) {
      EntryKey key = new EntryKey(shared.getDirectoryId(), Name.decode(shared.getName()));
      for (int index : shared.getHolderIndexesList()) {
        if (handoff.getHolders(index).getInstanceId() != ownInstanceId) {
          register(key, handoff.getHolders(index), Duration.ZERO);
        }
      }
    }
  }

  /** Adds the sharers to {@code handoff}, unless they are unknown or exceed {@code maxKeyCount}. */
  public void export(PartitionHandoff.Builder handoff, int maxKeyCount) {
    if (findTakeoverQueue() != null || registrations.size() > maxKeyCount) {
      return;
    }
    Map<LeaseId, Integer> indexes = new LinkedHashMap<>();
    registrations.forEach(
        (key, registration) -> {
          var shared =
              SharedKey.newBuilder().setDirectoryId(key.directoryId()).setName(key.name().encode());
          for (LeaseId sharer : registration.sharers) {
            if (!lostSharers.isRevoked(sharer)) {
              shared.addHolderIndexes(indexes.computeIfAbsent(sharer, _ -> indexes.size()));
            }
          }
          handoff.addSharedKeys(shared);
        });
    handoff.addAllHolders(indexes.keySet()).setSharersKnown(true);
  }

  /** Frees the table when the partition is no longer owned. */
  public void close() {
    addBytes(-byteCount);
    registrations.clear();
    registry.remove(this);
  }

  /** Considers the oldest key for eviction. Returns false if the table is empty. */
  boolean evictOldest(RandomGenerator random) {
    var oldest = registrations.firstEntry();
    if (oldest == null) {
      return false;
    }
    registrations.putLast(oldest.getKey(), oldest.getValue());
    // The owner does not see its sharers' hits, so their number stands in for popularity.
    if (registry.mayEvict(oldest.getValue().registrationNanos)
        && random.nextInt(oldest.getValue().sharers.size()) == 0) {
      invalidate(oldest.getKey());
    }
    return true;
  }

  private void addBytes(long deltaBytes) {
    byteCount += deltaBytes;
    registry.onResize(this, deltaBytes);
  }

  /** Returns heap bytes. A key that is being invalidated counts as freed. */
  private static long measure(EntryKey key, Registration registration) {
    return registration.sharers.isEmpty() || registration.invalidation != null
        ? 0
        : 176 + key.name().bytes().length + 6L * registration.sharers.size();
  }
}
