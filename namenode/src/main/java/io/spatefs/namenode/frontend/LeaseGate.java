package io.spatefs.namenode.frontend;

import io.spatefs.namenode.lease.Lease;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A namenode's connections to clients and peers. It holds each message until a majority has granted
 * a renewal that was sent after its arrival (L5). Those grants carry every earlier drop, so a pause
 * has the same effect as a delay of the namenode's output, whichever clocks it stops.
 */
public final class LeaseGate implements Network {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);

  /** As long as an operation waits for a lease. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** The bound of each queue. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  /** Added to a message's encoded size, for the objects of its parsed form. */
  private static final long MESSAGE_OVERHEAD_BYTES = 512;

  private final EventLoop loop;
  private final Network network;
  private final Lease lease;

  // Separate queues, so that clients cannot displace the messages of peers.
  private final HeldQueue peerMessages = new HeldQueue();
  private final HeldQueue clientRequests = new HeldQueue();

  private record HeldMessage(
      GatedConnection connection, Envelope envelope, long renewalSequence, long arrivalNanos) {}

  public LeaseGate(EventLoop loop, Network network, Lease lease) {
    this.loop = loop;
    this.network = network;
    this.lease = lease;
  }

  public void start() {
    loop.scheduleRepeating(
        TIMEOUT_CHECK_INTERVAL,
        () -> {
          peerMessages.refuseExpired();
          clientRequests.refuseExpired();
        });
  }

  /** Must be called after each confirmed renewal. */
  public void deliverProvenMessages() {
    peerMessages.deliverProven();
    clientRequests.deliverProven();
  }

  public int getHeldCount() {
    return peerMessages.messages.size() + clientRequests.messages.size();
  }

  public long getTotalHeldClientRequestCount() {
    return clientRequests.totalCount;
  }

  public long getTotalHeldPeerMessageCount() {
    return peerMessages.totalCount;
  }

  @Override
  public Connection connect(String address, Handler handler) {
    GatedConnection gated = new GatedConnection(handler);
    gated.transport = network.connect(address, gated);
    return gated;
  }

  @Override
  public void listen(String address, Handler handler) {
    Map<Connection, GatedConnection> accepted = new HashMap<>();
    network.listen(
        address,
        new Handler() {
          @Override
          public void onAccept(Connection connection) {
            GatedConnection gated = new GatedConnection(handler);
            gated.transport = connection;
            accepted.put(connection, gated);
            handler.onAccept(gated);
          }

          @Override
          public void onMessage(Connection connection, Envelope envelope) {
            Objects.requireNonNull(accepted.get(connection)).onMessage(connection, envelope);
          }

          @Override
          public void onClose(Connection connection) {
            GatedConnection gated = accepted.remove(connection);
            if (gated != null) {
              gated.onClose(connection);
            }
          }
        });
  }

  /** Exempts what only drops state or tests a link, which must work without a lease. */
  private static boolean needsProof(Envelope envelope) {
    if (!envelope.hasPeer()) {
      return !envelope.hasRoutingRequest();
    }
    PeerMessage message = envelope.getPeer();
    return switch (message.getBodyCase()) {
      case HANDOFF_REQUEST, PING, PROBE_PARTITION, JOINING_ADDRESS, PONG, BODY_NOT_SET -> false;
      default -> !isInvalidation(message);
    };
  }

  private static boolean isInvalidation(PeerMessage message) {
    return message.hasInvalidation() || message.hasGroupInvalidation();
  }

  private final class GatedConnection implements Connection, Handler {
    private final Handler handler;
    private @Nullable Connection transport;

    GatedConnection(Handler handler) {
      this.handler = handler;
    }

    private Connection getTransport() {
      return Objects.requireNonNull(transport);
    }

    @Override
    public void onMessage(Connection source, Envelope envelope) {
      if (lease.needsConfirmations() && needsProof(envelope)) {
        holdMessage(envelope, lease.requestRenewal());
      } else if (isInvalidation(envelope.getPeer())
          && !peerMessages.messages.isEmpty()
          && lease.isValid()) {
        // If it overtook the held replies, continuous writes would void every fetch of their key.
        holdMessage(envelope, 0);
      } else {
        handler.onMessage(this, envelope);
      }
    }

    private void holdMessage(Envelope envelope, long renewalSequence) {
      (envelope.hasPeer() ? peerMessages : clientRequests)
          .add(new HeldMessage(this, envelope, renewalSequence, loop.getMonotonicNanos()));
    }

    @Override
    public void onClose(Connection source) {
      handler.onClose(this);
    }

    @Override
    public void send(Envelope envelope) {
      getTransport().send(envelope);
    }

    @Override
    public Principal getPrincipal() {
      return getTransport().getPrincipal();
    }

    @Override
    public boolean hasValidCredentials() {
      return getTransport().hasValidCredentials();
    }

    @Override
    public boolean isSameMachine() {
      return getTransport().isSameMachine();
    }

    @Override
    public String getRemoteHost() {
      return getTransport().getRemoteHost();
    }

    @Override
    public @Nullable String getRefusal() {
      return getTransport().getRefusal();
    }

    @Override
    public void close() {
      getTransport().close();
    }
  }

  /** Held messages in the order of their arrival. */
  private final class HeldQueue {
    private final Queue<HeldMessage> messages = new ArrayDeque<>();
    private long byteCount;
    private long totalCount;

    void add(HeldMessage message) {
      if (byteCount + estimateBytes(message) > MAX_HELD_BYTES) {
        refuse(message, Status.OVERLOADED, "too many requests wait for a lease renewal");
        return;
      }
      messages.add(message);
      byteCount += estimateBytes(message);
      totalCount++;
    }

    void deliverProven() {
      while (!messages.isEmpty() && lease.isConfirmed(messages.element().renewalSequence)) {
        HeldMessage message = removeFirst();
        // After a pause, only the grant has corrected the clock by which tokens expire.
        if (message.connection.hasValidCredentials()) {
          message.connection.handler.onMessage(message.connection, message.envelope);
        } else {
          // Unlike UNAVAILABLE, this status tells the client that the attempt had no effect.
          refuse(message, Status.OVERLOADED, "the token is expired, revoked or not verifiable now");
        }
      }
    }

    void refuseExpired() {
      while (!messages.isEmpty()
          && loop.getMonotonicNanos() - messages.element().arrivalNanos > TIMEOUT_NANOS) {
        refuse(removeFirst(), Status.UNAVAILABLE, "timed out waiting for a lease renewal");
      }
    }

    private HeldMessage removeFirst() {
      HeldMessage message = messages.remove();
      byteCount -= estimateBytes(message);
      return message;
    }

    private static long estimateBytes(HeldMessage message) {
      return message.envelope.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
    }

    /** A peer's message is dropped without a reply, and its call times out. */
    private static void refuse(HeldMessage message, Status status, String detail) {
      if (message.envelope.hasClientRequest()) {
        message.connection.reply(
            message.envelope.getCallId(),
            Envelope.newBuilder()
                .setClientReply(ClientReply.newBuilder().setStatus(status).setMessage(detail)));
      }
    }
  }
}
