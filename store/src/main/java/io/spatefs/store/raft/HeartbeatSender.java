package io.spatefs.store.raft;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Ints;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMember;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Tells a node's peers which shards it leads, and measures the round trip to each. It has its own
 * loop and connections, so that busy replication causes no election.
 */
public final class HeartbeatSender {
  /** With the default election timeout, these cover about a second. */
  private static final int SAMPLE_COUNT = 12;

  private record Announcement(RaftMessage heartbeat, Set<StoreMember> peers, long timeNanos) {}

  private final EventLoop loop;
  private final RaftTransport transport;
  private final long leaseNanos;
  private final Map<StoreMember, RoundTrips> roundTripsByPeer = new HashMap<>();
  private volatile Announcement announcement =
      new Announcement(RaftMessage.getDefaultInstance(), Set.of(), 0);

  /** The latest round trips to a peer. They do not overlap, so one pause yields one sample. */
  private static final class RoundTrips {
    private final Queue<Long> samplesNanos = EvictingQueue.create(SAMPLE_COUNT);
    private long lastSampleEndNanos;

    void addSample(long sentNanos, long nowNanos) {
      if (samplesNanos.isEmpty() || sentNanos - lastSampleEndNanos >= 0) {
        samplesNanos.add(nowNanos - sentNanos);
        lastSampleEndNanos = nowNanos;
      }
    }

    int computeMedianMicros() {
      return samplesNanos.size() < SAMPLE_COUNT
          ? 0
          : Ints.saturatedCast(
              samplesNanos.stream().sorted().toList().get(SAMPLE_COUNT / 2) / 1000);
    }
  }

  public HeartbeatSender(EventLoop loop, Network network, Timing timing) {
    this.loop = loop;
    transport = new RaftTransport(loop, network);
    transport.setResponseHandler(this::handleResponse);
    leaseNanos = timing.getLease().toNanos();
    loop.scheduleRepeating(timing.getHeartbeatInterval(), this::sendHeartbeats);
  }

  /**
   * Sets what to send, and to whom, for one lease. So a node whose replication loop hangs loses its
   * leaderships. Thread-safe.
   */
  public void renewHeartbeat(RaftMessage heartbeat, Set<StoreMember> peers) {
    announcement = new Announcement(heartbeat, peers, loop.getMonotonicNanos());
  }

  private void sendHeartbeats() {
    Announcement latest = announcement;
    long nowNanos = loop.getMonotonicNanos();
    roundTripsByPeer.keySet().retainAll(latest.peers);
    if (nowNanos - latest.timeNanos > leaseNanos) {
      return;
    }
    for (StoreMember peer : latest.peers) {
      RaftMessage.Builder request = latest.heartbeat.toBuilder().setReceiver(peer);
      request
          .getHeartbeatBuilder()
          .setSentNanos(nowNanos)
          .setRoundTripMicros(
              roundTripsByPeer.computeIfAbsent(peer, _ -> new RoundTrips()).computeMedianMicros());
      transport.sendRequest(request);
    }
  }

  public static RaftMessage createResponse(RaftMessage request) {
    return RaftMessage.newBuilder()
        .setSender(request.getReceiver())
        .setHeartbeat(
            RaftMessage.Heartbeat.newBuilder().setSentNanos(request.getHeartbeat().getSentNanos()))
        .build();
  }

  private void handleResponse(RaftMessage response) {
    RoundTrips roundTrips = roundTripsByPeer.get(response.getSender());
    if (roundTrips != null && response.hasHeartbeat()) {
      roundTrips.addSample(response.getHeartbeat().getSentNanos(), loop.getMonotonicNanos());
    }
  }
}
