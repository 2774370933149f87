package io.spatefs.store.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RaftMessage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Prevents elections, and a leader's resignation, while replication is busy.
 *
 * <p>JRaft's own heartbeats wait for the replicator's lock, for a read of the log, and behind the
 * entries on their connection. These name log index 0, which matches every log, so they need no
 * lock and no disk. They have their own loop and connections.
 */
final class HeartbeatSender implements AutoCloseable {
  /** The fields of the last request that JRaft sent to a follower, without its entries. */
  private record Follower(
      String groupId, String leaderId, String peerId, long term, long requestNanos) {}

  private record Reply(long term, long sentNanos, Envelope envelope) {}

  private final RaftTransport transport;
  private final Duration interval;
  private final Duration timeout;
  private final long leaseNanos;
  private final BooleanSupplier leading;
  private final Function<Message, RaftMessage> encoder;
  private final Map<String, Follower> followersByAddress = new ConcurrentHashMap<>();
  private final Map<String, Reply> repliesByAddress = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /** A follower that JRaft has sent nothing for {@code lease} gets no further heartbeat. */
  HeartbeatSender(
      RaftTransport transport,
      Duration interval,
      Duration lease,
      BooleanSupplier leading,
      Function<Message, RaftMessage> encoder) {
    this.transport = transport;
    this.interval = interval;
    this.timeout = interval.multipliedBy(2);
    this.leaseNanos = lease.toNanos();
    this.leading = leading;
    this.encoder = encoder;
  }

  /** Runs until {@link #close}. */
  void scheduleHeartbeats() {
    if (!closed) {
      transport.getLoop().schedule(interval, this::sendHeartbeats);
    }
  }

  /** Thread-safe. */
  void recordRequest(String address, AppendEntriesRequest request) {
    followersByAddress.put(
        address,
        new Follower(
            request.getGroupId(),
            request.getServerId(),
            request.getPeerId(),
            request.getTerm(),
            transport.getLoop().getMonotonicNanos()));
  }

  /**
   * Returns a substitute for the reply to {@code request}, which timed out, if that is one of
   * JRaft's heartbeats and the follower has answered one of these since {@code sentNanos}.
   * Thread-safe.
   */
  @Nullable Envelope findReply(String address, Message request, long sentNanos) {
    Reply reply = repliesByAddress.get(address);
    // JRaft's probes have no entries either, but have empty data.
    return reply != null
            && request instanceof AppendEntriesRequest append
            && append.getEntriesCount() == 0
            && !append.hasData()
            && append.getTerm() == reply.term
            && reply.sentNanos - sentNanos >= 0
        ? reply.envelope
        : null;
  }

  private void sendHeartbeats() {
    scheduleHeartbeats();
    long nowNanos = transport.getLoop().getMonotonicNanos();
    followersByAddress.values().removeIf(follower -> nowNanos - follower.requestNanos > leaseNanos);
    if (leading.getAsBoolean()) {
      followersByAddress.forEach(this::sendHeartbeat);
    }
  }

  private void sendHeartbeat(String address, Follower follower) {
    var heartbeat =
        AppendEntriesRequest.newBuilder()
            .setGroupId(follower.groupId)
            .setServerId(follower.leaderId)
            .setPeerId(follower.peerId)
            .setTerm(follower.term)
            .setPrevLogIndex(0)
            .setPrevLogTerm(0)
            .setCommittedIndex(0)
            .build();
    long sentNanos = transport.getLoop().getMonotonicNanos();
    transport.sendRequest(
        address,
        encoder.apply(heartbeat),
        timeout,
        reply -> {
          if (reply != null) {
            repliesByAddress.put(address, new Reply(follower.term, sentNanos, reply));
          }
        });
  }

  @Override
  public void close() {
    closed = true;
  }
}
