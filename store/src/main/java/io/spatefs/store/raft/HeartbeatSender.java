package io.spatefs.store.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import io.spatefs.protocol.wire.RaftMessage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Keeps a leader's followers from starting an election while its replication is busy.
 *
 * <p>JRaft's own heartbeats wait for the replicator's lock, for a read of the log, and behind the
 * entries on their connection. These name log index 0, which matches every log, so they need no
 * lock and no disk. They have their own loop and connections.
 */
final class HeartbeatSender implements AutoCloseable {
  /** The fields of the last request that JRaft sent to a follower, without its entries. */
  private record Follower(
      String groupId, String leaderId, String peerId, long term, long requestNanos) {}

  private final RaftTransport transport;
  private final Duration interval;
  private final long leaseNanos;
  private final BooleanSupplier leading;
  private final Function<Message, RaftMessage> encoder;
  private final Map<String, Follower> followersByAddress = new ConcurrentHashMap<>();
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

  private void sendHeartbeats() {
    scheduleHeartbeats();
    long nowNanos = transport.getLoop().getMonotonicNanos();
    followersByAddress.values().removeIf(follower -> nowNanos - follower.requestNanos > leaseNanos);
    if (leading.getAsBoolean()) {
      followersByAddress.forEach(this::sendHeartbeat);
    }
  }

  /** The reply is ignored: a leader whose replication gets none must still step down. */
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
    transport.sendRequest(address, encoder.apply(heartbeat), interval.multipliedBy(2), _ -> {});
  }

  @Override
  public void close() {
    closed = true;
  }
}
