package io.spatefs.protocol.transport;

import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** The open connections of one runtime, with their shared flush and outbound memory bound. */
final class ConnectionSet {
  /** Past this total, the connection with the most unsent bytes is closed. */
  static final long MAX_UNSENT_BYTES = 96 << 20;

  private static final int MAX_WARNINGS_PER_CHECK = 5;

  private static final long MIN_DEFERRAL_NANOS = Duration.ofMillis(6).toNanos();
  private static final long MAX_DEFERRAL_NANOS = Duration.ofMillis(24).toNanos();

  /** A flush is deferred for this many times its duration, which bounds its share of the loop. */
  private static final int DEFERRAL_FACTOR = 8;

  private final Set<NettyConnection> connections = new LinkedHashSet<>();
  private final ArrayDeque<NettyConnection> unflushed = new ArrayDeque<>();
  private final SingleThreadEventLoop loop;
  private final Runnable flushTask = this::flushUnlessDeferred;
  private final SendPacer pacer;
  private long unsentBytes;
  private int warningCount;
  private boolean flushScheduled;
  private boolean flushDeferred;
  private long flushDeadlineNanos = System.nanoTime();

  ConnectionSet(SingleThreadEventLoop loop, SendPacer pacer) {
    this.pacer = pacer;
    this.loop = loop;
  }

  void add(NettyConnection connection) {
    connections.add(connection);
  }

  void remove(NettyConnection connection) {
    connections.remove(connection);
  }

  void scheduleFlush(NettyConnection connection) {
    unflushed.add(connection);
    scheduleFlushTask();
  }

  /** Skips this iteration's flush, unless the previous flush was too long ago. */
  void deferFlush() {
    flushDeferred = true;
    scheduleFlushTask();
  }

  private void scheduleFlushTask() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.executeAfterEventLoopIteration(flushTask);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Fails only when the loop is shutting down.
  private void flushUnlessDeferred() {
    long startNanos = System.nanoTime();
    if (flushDeferred && startNanos - flushDeadlineNanos < 0) {
      loop.schedule(this::scheduleFlushTask, 0, TimeUnit.NANOSECONDS);
    } else {
      flushAll();
      long endNanos = System.nanoTime();
      long deferralNanos = Math.max(MIN_DEFERRAL_NANOS, DEFERRAL_FACTOR * (endNanos - startNanos));
      flushDeadlineNanos = endNanos + Math.min(MAX_DEFERRAL_NANOS, deferralNanos);
      pacer.awaitInterval();
    }
    flushDeferred = false;
    flushScheduled = false;
  }

  private void flushAll() {
    while (!unflushed.isEmpty()) {
      NettyConnection connection = unflushed.remove();
      connection.flush();
      pacer.recordWrite(connection);
    }
  }

  void addUnsentBytes(long byteCount) {
    unsentBytes += byteCount;
    if (byteCount > 0 && unsentBytes > MAX_UNSENT_BYTES) {
      NettyConnection slowest =
          Collections.max(connections, Comparator.comparingLong(NettyConnection::getUnsentBytes));
      slowest.abort("the peer is not reading; " + slowest.getUnsentBytes() + " bytes are unsent");
    }
  }

  /** Closes the connections whose handshake timed out or whose credentials are no longer valid. */
  void checkAll() {
    warningCount = 0;
    List.copyOf(connections).forEach(NettyConnection::checkAuthentication);
  }

  void closeAll() {
    List.copyOf(connections).forEach(NettyConnection::close);
  }

  /** Logs at a bounded rate, because unauthenticated peers can cause warnings. */
  void logWarning(String message) {
    if (++warningCount <= MAX_WARNINGS_PER_CHECK) {
      LoggerFactory.getLogger(NettyRuntime.class).warn(message.replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
