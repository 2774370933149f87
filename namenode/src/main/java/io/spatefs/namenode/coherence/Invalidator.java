package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.Invalidation;
import io.spatefs.protocol.wire.PeerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Sends invalidations, batched per sharer, and has silent sharers expelled (L2). */
public final class Invalidator {
  /** An earlier expulsion would still wait for the lease, and costs a slow sharer its copies. */
  private static final Duration ACK_TIMEOUT = Duration.ofMillis(180);

  /** An ACK still counts after the expulsion has begun. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_SUSPECT_COUNT = 4096;

  private final EventLoop loop;
  private final RpcClient rpc;
  private final Lease lease;
  private final long instanceId;
  private final LongPredicate listedInstances;

  /** Sharers that were expelled before they replied. The next expulsion starts at once. */
  private final SequencedSet<Holder> suspects = new LinkedHashSet<>();

  private Map<Holder, Batch> unsent = new LinkedHashMap<>();

  /** One sharer's part of an invalidation. Its ACK and its expulsion may both arrive. */
  private record Item(int partition, Waiter completion) {}

  private static final class Batch {
    final Invalidation.Builder message = Invalidation.newBuilder();
    final List<Item> items = new ArrayList<>();
  }

  public Invalidator(
      EventLoop loop, RpcClient rpc, Lease lease, long instanceId, LongPredicate listedInstances) {
    this.listedInstances = listedInstances;
    this.loop = loop;
    this.rpc = rpc;
    this.lease = lease;
    this.instanceId = instanceId;
  }

  /** Runs {@code callback} once each of {@code sharers} has dropped {@code key} or is gone. */
  void invalidate(List<Holder> sharers, int partition, EntryKey key, Runnable callback) {
    broadcast(
        sharers,
        partition,
        callback,
        message ->
            message
                .addPartitions(partition)
                .addDirectoryIds(key.directoryId())
                .addNames(key.name().encode()));
  }

  /** Runs {@code callback} once each of {@code sharers} has replied or been expelled (C4). */
  void ping(List<Holder> sharers, int partition, Runnable callback) {
    broadcast(sharers, partition, callback, _ -> {});
  }

  /** Runs {@code callback} once no other instance has a copy from before this call (C5). */
  void invalidateEverywhere(int partition, Runnable callback) {
    lease.listHolders(
        holders ->
            broadcast(
                holders.stream().filter(holder -> holder.getInstanceId() != instanceId).toList(),
                partition,
                callback,
                message -> message.addWholePartitions(partition)));
  }

  private void broadcast(
      List<Holder> sharers,
      int partition,
      Runnable callback,
      Consumer<Invalidation.Builder> content) {
    if (sharers.isEmpty()) {
      loop.execute(callback);
      return;
    }
    if (unsent.isEmpty()) {
      loop.execute(this::sendAll);
    }
    int[] remaining = {sharers.size()};
    Runnable countDown =
        () -> {
          if (--remaining[0] == 0) {
            callback.run();
          }
        };
    for (Holder sharer : sharers) {
      Batch batch = unsent.computeIfAbsent(sharer, _ -> new Batch());
      content.accept(batch.message);
      batch.items.add(new Item(partition, new Waiter(countDown)));
    }
  }

  private void sendAll() {
    Map<Holder, Batch> batches = unsent;
    unsent = new LinkedHashMap<>();
    batches.forEach(this::send);
  }

  private void send(Holder sharer, Batch batch) {
    Waiter expulsion = new Waiter(() -> expel(sharer, batch.items));
    boolean responsive = listedInstances.test(sharer.getInstanceId()) && !suspects.contains(sharer);
    EventLoop.Timer timer =
        loop.schedule(responsive ? ACK_TIMEOUT : Duration.ZERO, expulsion::wake);
    rpc.call(
        sharer.getAddress(),
        Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setInvalidation(batch.message)),
        CALL_TIMEOUT,
        reply -> {
          timer.cancel();
          if (reply != null && reply.getPeer().getAcknowledgedBy() == sharer.getInstanceId()) {
            suspects.remove(sharer);
            batch.items.forEach(item -> item.completion.wake());
          } else {
            expulsion.wake();
          }
        });
  }

  private void expel(Holder sharer, List<Item> items) {
    for (Item item : items) {
      lease.expel(
          sharer,
          item.partition,
          () -> {
            if (!item.completion.isDone()
                && suspects.add(sharer)
                && suspects.size() > MAX_SUSPECT_COUNT) {
              suspects.removeFirst();
            }
            item.completion.wake();
          });
    }
  }
}
