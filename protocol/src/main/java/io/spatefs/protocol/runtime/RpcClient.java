package io.spatefs.protocol.runtime;

import io.spatefs.protocol.wire.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Request and reply over one lazily opened connection per address. Never resends. */
public final class RpcClient {
  /** Timeouts are checked at this interval, which is cheaper than a timer per call. */
  private static final Duration TIMEOUT_RESOLUTION = Duration.ofMillis(10);

  /**
   * A connection that is silent for this long is reopened, to escape TCP's retransmission backoff.
   */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofMillis(1500);

  private final EventLoop loop;
  private final Network network;
  private final Map<String, Link> links = new LinkedHashMap<>();

  /** The links that have had a call since the last timeout check: few, in a large fleet. */
  private final Set<Link> busyLinks = new LinkedHashSet<>();

  private final Map<String, String> refusals = new HashMap<>();
  private @Nullable Observer observer;
  private long lastCallId;
  private boolean timeoutCheckScheduled;

  /**
   * Receives the reply, or null after a timeout or a closed connection. Called once, not inline.
   */
  public interface Callback {
    void onReply(@Nullable Envelope reply);
  }

  /** Sees each reply, late ones too, and each closed connection, before the calls' callbacks. */
  public interface Observer {
    void onMessage(String address);

    void onClose(String address);
  }

  private record Call(long id, Duration timeout, long deadlineNanos, Callback callback) {}

  public RpcClient(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  public void setObserver(Observer observer) {
    this.observer = observer;
  }

  /** Returns the addresses that have an unanswered call. */
  public List<String> listAwaitedAddresses() {
    return busyLinks.stream()
        .filter(link -> !link.calls.isEmpty())
        .map(link -> link.address)
        .toList();
  }

  public void call(String address, Envelope.Builder request, Duration timeout, Callback callback) {
    Link link = getLink(address);
    Call call =
        new Call(++lastCallId, timeout, loop.getMonotonicNanos() + timeout.toNanos(), callback);
    if (link.calls.isEmpty() || call.deadlineNanos - link.nextDeadlineNanos < 0) {
      link.nextDeadlineNanos = call.deadlineNanos;
    }
    link.calls.put(call.id, call);
    busyLinks.add(link);
    link.connection.send(request.setCallId(call.id).build());
    scheduleTimeoutCheck();
  }

  /** Sends a message that has no reply, in order with the calls to {@code address}. */
  public void send(String address, Envelope.Builder message) {
    getLink(address).connection.send(message.build());
  }

  /** Closes the connection to {@code address}, if any, which fails its calls. */
  public void disconnect(String address) {
    Link link = links.remove(address);
    if (link != null) {
      link.connection.close();
    }
  }

  /** Fails the calls to {@code address} and keeps the connection, which is costly to reopen. */
  public void failCalls(String address) {
    Link link = links.get(address);
    if (link != null) {
      loop.execute(link::failCalls);
    }
  }

  /** Returns whether the current connection to {@code address} has delivered a reply. */
  public boolean isEstablished(String address) {
    Link link = links.get(address);
    return link != null && link.lastAnsweredCallId != 0;
  }

  /** Returns why the handshake failed, if it did on the last closed connection to every address. */
  public Optional<String> findRefusalByAll(List<String> addresses) {
    return addresses.stream()
        .findFirst()
        .filter(
            first ->
                refusals.keySet().containsAll(addresses)
                    && addresses.stream().noneMatch(this::isEstablished))
        .map(first -> "authentication with " + first + " failed: " + refusals.get(first));
  }

  private Link getLink(String address) {
    return links.computeIfAbsent(address, Link::new);
  }

  private void scheduleTimeoutCheck() {
    if (!timeoutCheckScheduled) {
      timeoutCheckScheduled = true;
      loop.schedule(TIMEOUT_RESOLUTION, this::expireCalls);
    }
  }

  private void expireCalls() {
    timeoutCheckScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    List<Call> expired = new ArrayList<>();
    busyLinks.removeIf(link -> link.calls.isEmpty());
    for (Link link : busyLinks) {
      scheduleTimeoutCheck();
      if (link.nextDeadlineNanos - nowNanos <= 0) {
        link.removeExpiredCalls(nowNanos, expired);
      }
    }
    expired.forEach(call -> call.callback.onReply(null));
  }

  private final class Link implements Network.Handler {
    private final String address;
    private final Connection connection;
    private final Map<Long, Call> calls = new LinkedHashMap<>();

    /** No call expires earlier. */
    private long nextDeadlineNanos;

    /** The last call that had been made when a message arrived. */
    private long lastAnsweredCallId;

    Link(String address) {
      this.address = address;
      this.connection = network.connect(address, this);
    }

    void removeExpiredCalls(long nowNanos, List<Call> expired) {
      long minRemainingNanos = Long.MAX_VALUE / 2;
      for (Iterator<Call> iterator = calls.values().iterator(); iterator.hasNext(); ) {
        Call call = iterator.next();
        if (call.deadlineNanos - nowNanos <= 0) {
          iterator.remove();
          expired.add(call);
          if (call.id > lastAnsweredCallId && call.timeout.compareTo(RECONNECT_TIMEOUT) >= 0) {
            connection.close();
          }
        } else {
          minRemainingNanos = Math.min(minRemainingNanos, call.deadlineNanos - nowNanos);
        }
      }
      nextDeadlineNanos = nowNanos + minRemainingNanos;
    }

    @Override
    public void onMessage(Connection source, Envelope envelope) {
      lastAnsweredCallId = lastCallId;
      if (observer != null) {
        observer.onMessage(address);
      }
      Call call = calls.remove(envelope.getReplyTo());
      if (call != null) {
        call.callback.onReply(envelope);
      }
    }

    @Override
    public void onClose(Connection closed) {
      if (observer != null) {
        observer.onClose(address);
      }
      links.remove(address, this);
      refusals.compute(address, (key, previous) -> closed.getRefusal());
      failCalls();
    }

    void failCalls() {
      List<Call> failed = List.copyOf(calls.values());
      calls.clear();
      failed.forEach(call -> call.callback.onReply(null));
    }
  }
}
