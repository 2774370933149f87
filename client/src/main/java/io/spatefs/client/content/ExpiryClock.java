package io.spatefs.client.content;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures a client's silence without the outages in which it could not renew. The collector cannot
 * know what happened between two of its passes, so each gap counts for a limited time only.
 */
final class ExpiryClock {
  private static final int MIN_PASSES_PER_TIMEOUT = 4;

  private final long timeoutMicros;

  /** Server times, newest first. */
  private final Deque<Long> passTimesMicros = new ArrayDeque<>();

  ExpiryClock(long timeoutMicros) {
    this.timeoutMicros = timeoutMicros;
  }

  /** Records a pass at {@code nowMicros}, and returns the latest renewal time that has expired. */
  long recordPass(long nowMicros) {
    long remainingMicros = timeoutMicros;
    long laterMicros = nowMicros;
    int usedCount = 0;
    for (long earlierMicros : passTimesMicros) {
      if (remainingMicros <= 0) {
        break;
      }
      long gapMicros = Math.max(0, laterMicros - earlierMicros);
      remainingMicros -= Math.min(gapMicros, timeoutMicros / MIN_PASSES_PER_TIMEOUT);
      laterMicros -= gapMicros;
      usedCount++;
    }
    while (passTimesMicros.size() > usedCount) {
      passTimesMicros.removeLast();
    }
    passTimesMicros.addFirst(nowMicros);
    return laterMicros - Math.max(0, remainingMicros);
  }
}
