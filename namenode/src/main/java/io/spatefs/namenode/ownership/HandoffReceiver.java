package io.spatefs.namenode.ownership;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.HandoffReply;
import io.spatefs.protocol.wire.HandoffRequest;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionHandoff;
import io.spatefs.protocol.wire.PeerMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Requests partitions from their recorded owners, a few at a time, so that only those few stall. An
 * owner that does not answer loses its partitions by takeover.
 */
final class HandoffReceiver {
  private static final int MAX_PARTITIONS_PER_REQUEST = 32;
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(2);

  /** With both, handoffs from many owners take a fraction of a new instance's loop. */
  private static final long NANOS_PER_REQUEST = 2_000_000;

  private static final long NANOS_PER_REPLY_BYTE = 200;

  /** A dead owner is noticed only by the next request. */
  private static final long MAX_DELAY_NANOS = 100_000_000;

  private final Environment environment;
  private final FleetView fleet;
  private final Map<LeaseId, Deque<Acquisition>> queues = new HashMap<>();

  private long nextRequestNanos;

  HandoffReceiver(Environment environment, FleetView fleet) {
    this.environment = environment;
    this.fleet = fleet;
    nextRequestNanos = environment.loop().getMonotonicNanos();
  }

  void request(LeaseId owner, Acquisition acquisition) {
    // An owner that the routing table omits has exited, is silent or is isolated.
    if (!fleet.isListed(owner.getInstanceId()) || owner.getAddress().equals(fleet.getAddress())) {
      acquisition.takeOver();
      return;
    }
    Deque<Acquisition> queue = queues.get(owner);
    if (queue == null) {
      Deque<Acquisition> created = new ArrayDeque<>();
      queues.put(owner, created);
      // The first request names no partition: none stalls while the connection opens.
      environment.loop().execute(() -> sendRequest(owner, created, 0));
      queue = created;
    }
    queue.add(acquisition);
    acquisition.markQueued();
  }

  void expedite(Acquisition acquisition) {
    for (Deque<Acquisition> queue : queues.values()) {
      if (queue.remove(acquisition)) {
        queue.addFirst(acquisition);
      }
    }
  }

  private void sendRequest(LeaseId owner, Deque<Acquisition> queue, int maxPartitionCount) {
    queue.removeIf(Acquisition::isCancelled);
    if (queue.isEmpty()) {
      queues.remove(owner);
      return;
    }
    var request =
        HandoffRequest.newBuilder()
            .setOwnerInstanceId(owner.getInstanceId())
            .setSuccessorAddress(fleet.getAddress())
            .setRoutingVersion(fleet.getRouting().getVersion());
    Map<Integer, Acquisition> requested = new LinkedHashMap<>();
    while (requested.size() < maxPartitionCount && !queue.isEmpty()) {
      Acquisition acquisition = queue.removeFirst();
      acquisition.markTransferring();
      requested.put(acquisition.getPartition(), acquisition);
      request.addPartitions(acquisition.getPartition()).addEpochs(acquisition.getRecordedEpoch());
    }
    environment
        .rpc()
        .call(
            owner.getAddress(),
            Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setHandoffRequest(request)),
            TIMEOUT,
            reply -> {
              requested.values().removeIf(Acquisition::isCancelled);
              if (reply != null && reply.getPeer().hasHandoffReply()) {
                onReply(owner, queue, requested, reply.getPeer().getHandoffReply());
              } else {
                // Fails the requests that were forwarded meanwhile, which would wait for their
                // timeout.
                environment.rpc().failCalls(owner.getAddress());
                queues.remove(owner);
                queue.removeIf(Acquisition::isCancelled);
                requested.values().forEach(Acquisition::takeOver);
                queue.forEach(Acquisition::takeOver);
              }
            });
  }

  private void onReply(
      LeaseId owner,
      Deque<Acquisition> queue,
      Map<Integer, Acquisition> requested,
      HandoffReply reply) {
    environment.clock().observePeer(reply.getTimestampMicros());
    for (PartitionHandoff handoff : reply.getReleasedList()) {
      Acquisition acquisition = requested.remove(handoff.getPartition());
      if (acquisition != null) {
        acquisition.claim(handoff);
      }
    }
    for (Acquisition acquisition : requested.values()) {
      int partition = acquisition.getPartition();
      if (reply.getStalePartitionsList().contains(partition) || !fleet.isAssigned(partition)) {
        acquisition.restart();
      } else {
        queue.add(acquisition);
        acquisition.markQueued();
      }
    }
    // Follow the rate at which the owner releases: a requested partition's requests wait here.
    int nextCount = Math.min(MAX_PARTITIONS_PER_REQUEST, 2 * reply.getReleasedCount() + 1);
    int intervalCount =
        reply.getReleasedCount() > 0 ? 1 : 1 + environment.loop().getRandom().nextInt(8);
    long nowNanos = environment.loop().getMonotonicNanos();
    long delayNanos = Math.clamp(nextRequestNanos - nowNanos, 0, MAX_DELAY_NANOS);
    nextRequestNanos =
        nowNanos
            + delayNanos
            + NANOS_PER_REQUEST
            + NANOS_PER_REPLY_BYTE * reply.getSerializedSize();
    environment
        .loop()
        .schedule(
            REQUEST_INTERVAL.multipliedBy(intervalCount).plusNanos(delayNanos),
            () -> sendRequest(owner, queue, nextCount));
  }
}
