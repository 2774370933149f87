package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.health.PeerHealth;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.GroupInvalidation;
import io.spatefs.protocol.wire.Invalidation;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RetainedCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends invalidations, batched per sharer, and has silent sharers revoked (L2). A message for many
 * sharers goes through one relay per group, because one loop needs tens of milliseconds to exchange
 * a packet with each of hundreds of instances.
 */
public final class Invalidator {
  /** An ACK still counts after the revocation has begun. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration GROUP_TIMEOUT = InvalidationRelay.TIMEOUT.plusMillis(30);

  private final EventLoop loop;
  private final RpcClient rpc;
  private final PeerHealth health;
  private final Lease lease;
  private final long instanceId;
  private final LongPredicate listedInstances;
  private final int maxDirectCount;

  private Map<LeaseId, List<Broadcast>> unsent = new LinkedHashMap<>();

  /** One key, partition or ping. {@code countDown} runs once per sharer. Compared by identity. */
  private static final class Broadcast {
    final int partition;
    final Consumer<Invalidation.Builder> content;
    final Runnable countDown;
    final List<LeaseId> revoked = new ArrayList<>(0);
    final Map<LeaseId, RetainedCopies> retained = new LinkedHashMap<>(0);

    Broadcast(
        int partition,
        Consumer<Invalidation.Builder> content,
        int sharerCount,
        Consumer<Broadcast> callback) {
      this.partition = partition;
      this.content = content;
      this.countDown = Waiter.createCountDown(sharerCount, () -> callback.accept(this));
    }
  }

  public Invalidator(
      EventLoop loop,
      RpcClient rpc,
      PeerHealth health,
      Lease lease,
      long instanceId,
      LongPredicate listedInstances,
      int maxDirectCount) {
    this.listedInstances = listedInstances;
    this.loop = loop;
    this.rpc = rpc;
    this.health = health;
    this.lease = lease;
    this.instanceId = instanceId;
    this.maxDirectCount = maxDirectCount;
  }

  boolean isListed(LeaseId sharer) {
    return listedInstances.test(sharer.getInstanceId());
  }

  void revoke(LeaseId sharer, int partition, Runnable callback) {
    lease.revoke(sharer, partition, callback);
  }

  /** Runs {@code callback} once each of {@code sharers} has dropped {@code key} or is gone. */
  void invalidate(List<LeaseId> sharers, int partition, EntryKey key, Runnable callback) {
    broadcast(
        sharers,
        partition,
        _ -> callback.run(),
        message ->
            message
                .addPartitions(partition)
                .addDirectoryIds(key.directoryId())
                .addNames(key.name().encode()));
  }

  /**
   * Passes {@code callback} the revoked ones of {@code sharers}, once all others have replied (C4).
   */
  void ping(List<LeaseId> sharers, int partition, Consumer<List<LeaseId>> callback) {
    broadcast(sharers, partition, result -> callback.accept(result.revoked), _ -> {});
  }

  /**
   * Runs {@code callback} once no other instance, {@code omitted} aside, has a copy from before
   * this call, except for the copies that are passed to it.
   */
  void invalidateEverywhere(
      int partition, @Nullable LeaseId omitted, Consumer<Map<LeaseId, RetainedCopies>> callback) {
    lease.listHolders(
        holders ->
            broadcast(
                holders.stream()
                    .filter(
                        holder -> holder.getInstanceId() != instanceId && !holder.equals(omitted))
                    .toList(),
                partition,
                result -> callback.accept(result.retained),
                message -> message.addWholePartitions(partition)));
  }

  private void broadcast(
      List<LeaseId> sharers,
      int partition,
      Consumer<Broadcast> callback,
      Consumer<Invalidation.Builder> content) {
    var broadcast = new Broadcast(partition, content, sharers.size(), callback);
    if (sharers.isEmpty()) {
      loop.execute(() -> callback.accept(broadcast));
      return;
    }
    if (unsent.isEmpty()) {
      loop.execute(this::sendAll);
    }
    sharers.forEach(
        sharer -> unsent.computeIfAbsent(sharer, _ -> new ArrayList<>(1)).add(broadcast));
  }

  private void sendAll() {
    Map<List<Broadcast>, List<LeaseId>> recipients = new LinkedHashMap<>();
    unsent.forEach(
        (sharer, broadcasts) ->
            recipients.computeIfAbsent(broadcasts, _ -> new ArrayList<>()).add(sharer));
    unsent = new LinkedHashMap<>();
    recipients.forEach(this::send);
  }

  private void send(List<Broadcast> broadcasts, List<LeaseId> sharers) {
    Invalidation.Builder builder = Invalidation.newBuilder();
    broadcasts.forEach(broadcast -> broadcast.content.accept(builder));
    Invalidation message = builder.build();
    Duration ackTimeout = Duration.ofNanos(lease.getTimeouts().getInvalidationAckNanos());
    // Groups follow from the ids alone, so that successive messages reuse the same connections.
    int groupCount = Integer.highestOneBit((int) Math.sqrt(2.0 * sharers.size()));
    Map<Integer, List<Delivery>> groups = new LinkedHashMap<>();
    for (LeaseId sharer : sharers) {
      boolean responsive =
          isListed(sharer) && health.getState(sharer.getAddress()).isReplyExpected();
      var delivery =
          new Delivery(sharer, broadcasts, message, responsive ? ackTimeout : Duration.ZERO);
      if (responsive && sharers.size() > maxDirectCount) {
        groups
            .computeIfAbsent(
                Math.floorMod(sharer.getInstanceId(), groupCount), _ -> new ArrayList<>())
            .add(delivery);
      } else {
        delivery.sendDirectly();
      }
    }
    groups.values().forEach(group -> sendThroughRelay(group, message));
  }

  private void sendThroughRelay(List<Delivery> group, Invalidation message) {
    group.sort(Comparator.comparingLong(delivery -> delivery.sharer.getInstanceId()));
    var request = GroupInvalidation.newBuilder().setInvalidation(message);
    group
        .subList(1, group.size())
        .forEach(delivery -> request.addAddresses(delivery.sharer.getAddress()));
    rpc.call(
        group.getFirst().sharer.getAddress(),
        Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setGroupInvalidation(request)),
        GROUP_TIMEOUT,
        reply -> {
          PeerMessage response = reply == null ? PeerMessage.getDefaultInstance() : reply.getPeer();
          List<Long> acknowledgedIds = response.getGroupAcknowledgement().getInstanceIdsList();
          for (Delivery delivery : group) {
            if (acknowledgedIds.contains(delivery.sharer.getInstanceId())) {
              delivery.acknowledge(response);
            } else {
              delivery.sendDirectly();
            }
          }
        });
  }

  /** One message to one sharer. Its ACK and its revocation may both arrive. */
  private final class Delivery {
    final LeaseId sharer;
    private final List<Broadcast> broadcasts;
    private final Invalidation message;
    private final BitSet completed = new BitSet();
    private final Waiter revocation = new Waiter(this::revoke);
    private final EventLoop.Timer timer;

    Delivery(LeaseId sharer, List<Broadcast> broadcasts, Invalidation message, Duration timeout) {
      this.sharer = sharer;
      this.broadcasts = broadcasts;
      this.message = message;
      this.timer = loop.schedule(timeout, revocation::wake);
    }

    void sendDirectly() {
      rpc.call(
          sharer.getAddress(),
          Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setInvalidation(message)),
          CALL_TIMEOUT,
          reply -> {
            if (reply != null && reply.getPeer().getAcknowledgedBy() == sharer.getInstanceId()) {
              acknowledge(reply.getPeer());
            } else {
              timer.cancel();
              revocation.wake();
            }
          });
    }

    void acknowledge(PeerMessage response) {
      timer.cancel();
      if (response.getRetainedCopiesCount() > 0) {
        recordRetainedCopies(response.getRetainedCopiesList());
      }
      IntStream.range(0, broadcasts.size()).forEach(this::complete);
    }

    private void recordRetainedCopies(List<RetainedCopies> groupCopies) {
      Map<Integer, RetainedCopies> copiesByPartition = new HashMap<>();
      for (RetainedCopies copies : groupCopies) {
        if (copies.getInstanceId() == sharer.getInstanceId()) {
          // If the message names a partition twice, the first list includes the second.
          copiesByPartition.putIfAbsent(copies.getPartition(), copies);
        }
      }
      for (int index = 0; index < broadcasts.size(); index++) {
        RetainedCopies copies = copiesByPartition.get(broadcasts.get(index).partition);
        if (copies != null && !completed.get(index)) {
          broadcasts.get(index).retained.put(sharer, copies);
        }
      }
    }

    private void revoke() {
      IntStream.range(0, broadcasts.size())
          .forEach(
              index ->
                  lease.revoke(sharer, broadcasts.get(index).partition, () -> onRevoked(index)));
    }

    private void onRevoked(int index) {
      if (completed.get(index)) {
        return;
      }
      health.markSuspected(sharer.getAddress());
      broadcasts.get(index).revoked.add(sharer);
      complete(index);
    }

    private void complete(int index) {
      if (!completed.get(index)) {
        completed.set(index);
        broadcasts.get(index).countDown.run();
      }
    }
  }
}
