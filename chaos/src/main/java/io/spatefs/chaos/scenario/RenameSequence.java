package io.spatefs.chaos.scenario;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Checks observations of a directory that is renamed through the names 0, 1, 2 and so on. At any
 * instant it has exactly one of them, and the number never decreases. Thread-safe.
 */
final class RenameSequence {
  private final AtomicInteger lowerBound = new AtomicInteger();
  private final AtomicInteger upperBound = new AtomicInteger();

  /** Returns the largest number that a finished operation has shown to be reached. */
  int getLowerBound() {
    return lowerBound.get();
  }

  /** Returns the number of the destination. */
  int beginRename() {
    return upperBound.incrementAndGet();
  }

  void completeRename() {
    lowerBound.set(upperBound.get());
  }

  /**
   * Returns whether an operation that has just ended may have found, or missed, the directory under
   * {@code number}. {@code startBound} is the lower bound from before the operation started.
   */
  boolean checkObservation(int startBound, int number, boolean found) {
    if (!found && number != startBound) {
      return true;
    }
    int reached = found ? number : number + 1;
    boolean possible = reached >= startBound && reached <= upperBound.get();
    if (possible) {
      lowerBound.accumulateAndGet(reached, Math::max);
    }
    return possible;
  }
}
