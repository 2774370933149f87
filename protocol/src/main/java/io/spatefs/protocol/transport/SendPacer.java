package io.spatefs.protocol.transport;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a loop that writes to many other machines run once per interval, so that each packet carries
 * more messages. A packet costs several times what a cached operation does. A loop with few active
 * connections, or by default with local ones only, is never delayed.
 */
final class SendPacer {
  private static final int MIN_CONNECTION_COUNT = 6;

  private final long intervalNanos;
  private final boolean pacesLocal;
  private final Set<NettyConnection> written = new HashSet<>();
  private long intervalStartNanos = System.nanoTime();

  SendPacer(Duration interval, boolean pacesLocal) {
    this.pacesLocal = pacesLocal;
    intervalNanos = interval.toNanos();
  }

  void recordWrite(NettyConnection connection) {
    if ((pacesLocal || connection.isRemote()) && written.size() < MIN_CONNECTION_COUNT) {
      written.add(connection);
    }
  }

  /** Called after a flush. Blocks for the rest of the interval if the loop is busy. */
  void awaitInterval() {
    if (written.isEmpty()) {
      return;
    }
    long remainingNanos = intervalStartNanos + intervalNanos - System.nanoTime();
    if (remainingNanos <= 0 || written.size() == MIN_CONNECTION_COUNT) {
      LockSupport.parkNanos(remainingNanos);
      written.clear();
      intervalStartNanos = System.nanoTime();
    }
  }
}
