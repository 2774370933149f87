package io.spatefs.namenode.operation;

import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.Map;

/** Forwards a task, once, to the instance that is believed to own its partition. */
final class Forwarder {
  /** Enough for a relay and a handoff in progress; it ends loops between differing tables. */
  private static final int MAX_HOP_COUNT = 5;

  private final Instance instance;
  private final Ownership ownership;
  private final IndirectRoutes routes;

  /** Bounded per address, so that one frozen peer cannot exhaust this instance. */
  private final Map<String, Integer> pendingCounts = new HashMap<>();

  Forwarder(Instance instance, Ownership ownership) {
    this.ownership = ownership;
    this.instance = instance;
    this.routes = new IndirectRoutes(instance);
  }

  void start() {
    instance.loop.scheduleRepeating(
        IndirectRoutes.CHECK_INTERVAL, () -> routes.checkLinks(pendingCounts.keySet()));
  }

  <R> void forward(Task<R> task, String ownerAddress) {
    String address = routes.selectNextHop(ownerAddress);
    PartitionRequest.Builder request = task.encodeRequest();
    if (request.getHopCount() > 1) {
      // The previous owner may have dropped the partition, and be sending its requests back.
      ownership.expediteHandoff(task.partitionIndex);
    }
    if (request.getHopCount() >= MAX_HOP_COUNT) {
      task.responder.accept(task.createError(Status.NOT_OWNER, ""));
      return;
    }
    if (pendingCounts.getOrDefault(address, 0) >= instance.options.maxPendingOperations() / 2) {
      task.responder.accept(
          task.createError(Status.OVERLOADED, "too many requests wait for " + address));
      return;
    }
    if (request.hasRelayed()) {
      instance.meter.recordRelay();
    }
    pendingCounts.merge(address, 1, Integer::sum);
    request.setHopCount(request.getHopCount() + 1);
    instance.rpc.call(
        address,
        Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setRequest(request)),
        task.getTimeout(),
        reply -> {
          pendingCounts.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
          if (reply == null || !reply.getPeer().hasReply()) {
            task.responder.accept(task.createError(Status.UNAVAILABLE, "no reply from " + address));
          } else {
            routes.recordReply(address);
            instance.clock.observePeer(reply.getPeer().getReply().getTimestampMicros());
            task.responder.accept(task.decodeReply(reply.getPeer().getReply()));
          }
        });
  }
}
