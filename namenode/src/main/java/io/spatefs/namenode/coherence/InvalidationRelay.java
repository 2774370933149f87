package io.spatefs.namenode.coherence;

import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.GroupAcknowledgement;
import io.spatefs.protocol.wire.GroupInvalidation;
import io.spatefs.protocol.wire.PeerMessage;
import java.time.Duration;
import java.util.function.Consumer;

/** Passes an owner's invalidation on to a group of its sharers, and collects their ACKs. */
public final class InvalidationRelay {
  /** After this time the owner itself contacts the sharers that have not acknowledged. */
  static final Duration TIMEOUT = Duration.ofMillis(60);

  private final RpcClient rpc;
  private final long instanceId;

  public InvalidationRelay(RpcClient rpc, long instanceId) {
    this.rpc = rpc;
    this.instanceId = instanceId;
  }

  /**
   * Requires that this instance has already dropped its own copies, or listed them in {@code
   * response}.
   */
  public void relay(
      GroupInvalidation request,
      PeerMessage.Builder response,
      Consumer<PeerMessage.Builder> responder) {
    var acknowledgement = GroupAcknowledgement.newBuilder().addInstanceIds(instanceId);
    Runnable countDown =
        Waiter.createCountDown(
            request.getAddressesCount() + 1,
            () -> responder.accept(response.setGroupAcknowledgement(acknowledgement)));
    PeerMessage message =
        PeerMessage.newBuilder().setInvalidation(request.getInvalidation()).build();
    for (String address : request.getAddressesList()) {
      rpc.call(
          address,
          Envelope.newBuilder().setPeer(message),
          TIMEOUT,
          reply -> {
            if (reply != null && reply.getPeer().hasAcknowledgedBy()) {
              acknowledgement.addInstanceIds(reply.getPeer().getAcknowledgedBy());
              response.addAllRetainedCopies(reply.getPeer().getRetainedCopiesList());
            }
            countDown.run();
          });
    }
    countDown.run();
  }
}
