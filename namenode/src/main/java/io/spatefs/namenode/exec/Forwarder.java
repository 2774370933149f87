package io.spatefs.namenode.exec;

import io.spatefs.namenode.health.PeerHealth;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.txn.Procedure;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Forwards a procedure, once, to the instance that is believed to own its partition. */
final class Forwarder {
  /** Enough for a relay and a handoff in progress; it ends loops between differing tables. */
  private static final int MAX_HOP_COUNT = 5;

  private final Environment environment;
  private final FleetView fleet;
  private final Ownership ownership;

  /** Bounded per address, so that one frozen peer cannot exhaust this instance. */
  private final Map<String, Integer> pendingCounts = new HashMap<>();

  Forwarder(Environment environment, FleetView fleet, Ownership ownership) {
    this.ownership = ownership;
    this.environment = environment;
    this.fleet = fleet;
  }

  /**
   * Returns {@code address}, or a third instance's while the link to it is cut. Other instances
   * still reach both ends of such a link, so neither counts as isolated (L6).
   */
  private String selectNextHop(String address) {
    if (environment.health().getState(address) != PeerHealth.State.UNREACHABLE) {
      return address;
    }
    List<RoutedInstance> listed = fleet.getRouting().getTable().getInstancesList();
    int startIndex = environment.loop().getRandom().nextInt(listed.size());
    for (int offset = 0; offset < listed.size(); offset++) {
      String candidate = listed.get((startIndex + offset) % listed.size()).getAddress();
      if (!candidate.equals(fleet.getAddress()) && environment.health().isPrompt(candidate)) {
        return candidate;
      }
    }
    return address;
  }

  <R> void forward(Procedure<R> procedure, String ownerAddress, Duration timeout) {
    String address = selectNextHop(ownerAddress);
    PartitionRequest.Builder request = procedure.encodeRequest();
    if (request.getHopCount() > 1) {
      // The previous owner may have dropped the partition, and be sending its requests back.
      ownership.expediteHandoff(procedure.getPartitionIndex());
    }
    if (request.getHopCount() >= MAX_HOP_COUNT) {
      procedure.refuse(Status.NOT_OWNER, "");
      return;
    }
    if (pendingCounts.getOrDefault(address, 0)
        >= environment.options().maxPendingOperations() / 2) {
      procedure.refuse(Status.OVERLOADED, "too many requests wait for " + address);
      return;
    }
    if (request.hasRelayed()) {
      environment.meter().recordRelay();
    } else {
      request.setTimeoutMillis((int) timeout.toMillis());
    }
    pendingCounts.merge(address, 1, Integer::sum);
    request.setHopCount(request.getHopCount() + 1);
    environment
        .rpc()
        .call(
            address,
            Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setRequest(request)),
            timeout,
            reply -> {
              pendingCounts.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
              if (reply == null || !reply.getPeer().hasReply()) {
                procedure.refuse(Status.UNAVAILABLE, "no reply from " + address);
              } else {
                environment.clock().observePeer(reply.getPeer().getReply().getTimestampMicros());
                procedure.respond(
                    procedure.decodeReply(
                        reply.getPeer().getReply(), fleet.getRouting().getVersion()));
              }
            });
  }
}
