package io.spatefs.protocol.transport;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a loop that writes to many other machines run once per interval, so that each packet carries
 * more messages. A packet costs several times what a cached operation does. A loop with few active
 * connections is never delayed, and one with local ones only by default just while it lacks a core.
 */
final class SendPacer {
  private static final int MIN_CONNECTION_COUNT = 6;
  private static final int MAX_CONTENDED_INTERVAL_FACTOR = 2;

  private final long intervalNanos;
  private final boolean pacesLocal;
  private final ContentionDelay contention;
  private final Set<NettyConnection> written = new HashSet<>();
  private long intervalStartNanos = System.nanoTime();

  /** How many of the written connections are paced without contention too. */
  private int alwaysPacedCount;

  SendPacer(Duration interval, boolean pacesLocal) {
    this.pacesLocal = pacesLocal;
    intervalNanos = interval.toNanos();
    contention =
        new ContentionDelay(
            MAX_CONTENDED_INTERVAL_FACTOR * intervalNanos,
            ContentionDelay::readThreadTimes,
            intervalStartNanos);
  }

  void recordWrite(NettyConnection connection) {
    boolean alwaysPaced = pacesLocal || connection.isRemote();
    if ((alwaysPaced ? alwaysPacedCount : written.size()) < MIN_CONNECTION_COUNT
        && written.add(connection)
        && alwaysPaced) {
      alwaysPacedCount++;
    }
  }

  /** Called after a flush. Blocks for the rest of the interval if the loop is busy. */
  void awaitInterval() {
    if (written.isEmpty()) {
      return;
    }
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - intervalStartNanos;
    long delayNanos =
        Math.max(
            alwaysPacedCount == MIN_CONNECTION_COUNT ? intervalNanos : 0,
            written.size() >= MIN_CONNECTION_COUNT ? contention.updateDelayNanos(nowNanos) : 0);
    if (delayNanos > 0 || elapsedNanos >= intervalNanos) {
      LockSupport.parkNanos(delayNanos - elapsedNanos);
      written.clear();
      alwaysPacedCount = 0;
      intervalStartNanos = System.nanoTime();
    }
  }
}
