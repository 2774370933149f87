package io.spatefs.store.raft;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Sends a node's Raft requests over one connection per peer, and delivers the responses. Every
 * request gets a response unless its connection fails. Confined to its loop.
 */
public final class RaftTransport {
  private static final long RECONNECT_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  /** The transmission time at 16 Mbit/s, by which a large request extends that timeout. */
  private static final long MAX_NANOS_PER_BYTE = 500;

  /** A sender that was itself paused has made only a few requests during the silence. */
  private static final int MIN_UNANSWERED_COUNT = 5;

  private final EventLoop loop;
  private final Network network;
  private final Map<String, Link> links = new HashMap<>();
  private Consumer<RaftMessage> responseHandler = _ -> {};

  public RaftTransport(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  public void setResponseHandler(Consumer<RaftMessage> handler) {
    responseHandler = handler;
  }

  static Envelope.Builder wrapMessage(RaftMessage.Builder message) {
    return Envelope.newBuilder().setStore(StoreMessage.newBuilder().setRaft(message));
  }

  void sendRequest(RaftMessage.Builder request) {
    String address = request.getReceiver().getAddress();
    Link link = links.get(address);
    // TCP would keep retrying a silent connection with a growing backoff.
    if (link != null && link.isSilent()) {
      links.remove(address);
      link.connection.close();
    }
    links.computeIfAbsent(address, Link::new).sendRequest(request);
  }

  /** Returns whether a large request still explains the silence of {@code address}. */
  boolean isTransmitting(String address) {
    Link link = links.get(address);
    return link != null
        && link.unansweredCount > 0
        && loop.getMonotonicNanos() - link.silentSinceNanos < link.getTransmissionNanos();
  }

  private final class Link implements Network.Handler {
    private final String address;
    private final Connection connection;

    /** Requests arrive in order, so each response proves the arrival of the oldest one. */
    private final Queue<Integer> inflightByteCounts = new ArrayDeque<>();

    private int unansweredCount;
    private long silentSinceNanos;
    private long lastRequestNanos;

    Link(String address) {
      this.address = address;
      this.connection = network.connect(address, this);
    }

    boolean isSilent() {
      long silentNanos = lastRequestNanos - silentSinceNanos;
      return unansweredCount >= MIN_UNANSWERED_COUNT
          && silentNanos > RECONNECT_AFTER_NANOS
          && silentNanos > RECONNECT_AFTER_NANOS + getTransmissionNanos();
    }

    long getTransmissionNanos() {
      return MAX_NANOS_PER_BYTE * Collections.max(inflightByteCounts);
    }

    void sendRequest(RaftMessage.Builder request) {
      lastRequestNanos = loop.getMonotonicNanos();
      if (unansweredCount++ == 0) {
        silentSinceNanos = lastRequestNanos;
      }
      Envelope envelope = wrapMessage(request).build();
      inflightByteCounts.add(envelope.getSerializedSize());
      connection.send(envelope);
    }

    @Override
    public void onMessage(Connection source, Envelope envelope) {
      unansweredCount = 0;
      inflightByteCounts.poll();
      responseHandler.accept(envelope.getStore().getRaft());
    }

    @Override
    public void onClose(Connection closed) {
      links.remove(address, this);
    }
  }
}
