package io.spatefs.client.core;

import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.Timeouts;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.ElapsedClock;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The deterministic, single-threaded client: what the sessions of one event loop share. Every
 * method, the constructor included, must be called on that loop.
 */
public final class ClientCore {
  /** One periodic scan of the calls replaces a timer per attempt. */
  private static final int CHECK_INTERVAL_MILLIS = 10;

  /** The interval grows with the number of calls, which bounds the CPU share of the scan. */
  private static final int CALLS_PER_EXTRA_MILLISECOND = 1_000;

  final EventLoop loop;
  final Network network;
  final Duration deadline;
  final ServerClock clock;
  final ElapsedClock elapsedClock;
  final TimeoutClock timeoutClock = new TimeoutClock();
  final RetryPolicy retryPolicy;
  final Discovery discovery;
  Timeouts timeouts = Timeouts.DEFAULT;
  final PartitionSelector partitions = new PartitionSelector();

  /** Reused, because a builder is as large as its message. Each attempt sets the same fields. */
  final Envelope.Builder requestEnvelope = Envelope.newBuilder();

  /** Receives the messages of cache sessions, and the close of every connection. */
  Network.Handler cacheHandler = (connection, envelope) -> {};

  private final DirectRouter directRouter = new DirectRouter(this);
  private final Set<Router> lightRouters = new LinkedHashSet<>();
  private final Map<Long, Call> calls = new HashMap<>();
  private long lastCallId = Link.PROBE_CALL_ID;
  private boolean checkScheduled;
  private boolean checkExpedited;
  private boolean closed;
  volatile Supplier<SessionCredential> handleSession = SessionCredential::getDefaultInstance;

  public ClientCore(EventLoop loop, Network network, Settings settings) {
    this.loop = loop;
    this.network = network;
    deadline = settings.getDuration(Setting.CLIENT_DEADLINE);
    clock = new ServerClock(loop);
    elapsedClock = new ElapsedClock(loop, 0);
    retryPolicy = new RetryPolicy(loop);
    discovery = new Discovery(this, loop, settings.getAddresses(Setting.COORDINATOR_ADDRESSES));
  }

  /** Sets the session to which new handles are bound. Thread-safe. */
  public void setHandleSession(Supplier<SessionCredential> session) {
    handleSession = session;
  }

  /** Returns a new session. It opens no connection before its first operation. */
  public Session openSession(ClientMode mode) {
    discovery.registerSession(mode);
    retryPolicy.registerSession();
    Router router = directRouter;
    if (mode == ClientMode.LIGHT) {
      router = new LightRouter(this);
      lightRouters.add(router);
    }
    return new Session(this, router, loop.generateUnguessableId());
  }

  /** Ends every unfinished operation, as its deadline would, and closes all connections. */
  public void close() {
    closed = true;
    abandonCalls(Status.UNAVAILABLE, "the client was closed");
    discovery.close();
    directRouter.close();
    lightRouters.forEach(Router::close);
  }

  public void setCacheHandler(Network.Handler handler) {
    cacheHandler = handler;
  }

  /** Returns the call id, with which the reply reaches the cache's handler. */
  public long sendCacheRenewal(Connection connection, CacheRenewal.Builder renewal) {
    long callId = allocateCallId();
    connection.send(
        Envelope.newBuilder()
            .setCallId(callId)
            .setClientClockMicros(elapsedClock.getMicros())
            .setCacheRenewal(renewal)
            .build());
    return callId;
  }

  boolean isClosed() {
    return closed;
  }

  long readTimeoutClock() {
    return timeoutClock.convertNanos(loop.getMonotonicNanos());
  }

  void releaseRouter(Router router) {
    if (lightRouters.remove(router)) {
      router.close();
    }
  }

  long allocateCallId() {
    return ++lastCallId;
  }

  /** Returns the new id of {@code call}, which replaces {@code previousCallId} unless that is 0. */
  long registerCall(Call call, long previousCallId) {
    if (previousCallId != 0) {
      removeCall(previousCallId);
    }
    long callId = allocateCallId();
    calls.put(callId, call);
    scheduleCheck();
    return callId;
  }

  void removeCall(long callId) {
    calls.remove(callId);
  }

  void abandonCalls(Status status, String message) {
    List.copyOf(calls.values()).forEach(call -> call.abandon(status, message));
  }

  void dispatchReply(Envelope envelope, long nowNanos) {
    if (envelope.hasClientReply()) {
      // A refusal may come from a new instance that has not learned the stored time.
      if (!Statuses.isRetryable(envelope.getClientReply().getStatus())) {
        clock.addSample(envelope.getClientReply(), nowNanos);
      }
      Call call = calls.get(envelope.getReplyTo());
      if (call != null) {
        call.handleReply(envelope.getClientReply(), nowNanos);
      }
    } else if (envelope.hasRoutingReply()) {
      discovery.handleReply(
          envelope.getReplyTo(), envelope.getRoutingReply(), timeoutClock.convertNanos(nowNanos));
    }
  }

  void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      Duration interval =
          Duration.ofMillis(CHECK_INTERVAL_MILLIS + calls.size() / CALLS_PER_EXTRA_MILLISECOND);
      timeoutClock.stopAt(
          loop.getMonotonicNanos() + (network.hasConnectBacklog() ? 0 : 2 * interval.toNanos()));
      loop.schedule(interval, this::checkProgress);
    }
  }

  private void checkProgress() {
    timeoutClock.resume(loop.getMonotonicNanos());
    checkScheduled = false;
    checkExpedited = false;
    if (!calls.isEmpty() || discovery.isActive()) {
      scheduleCheck();
      discovery.checkProgress(readTimeoutClock());
      checkCalls();
    }
  }

  /** Lets the calls react to a new table or a closed link at once, but only once per interval. */
  void expediteCheck() {
    if (!checkExpedited && checkScheduled) {
      checkExpedited = true;
      loop.execute(this::checkCalls);
    }
  }

  private void checkCalls() {
    long nowNanos = loop.getMonotonicNanos();
    for (Call call : calls.values().toArray(new Call[0])) {
      call.checkProgress(nowNanos);
    }
  }
}
