package io.spatefs.namenode.coherence;

/** An undecided operation or a rename intent that holds locks. Conflicts follow wound-wait. */
public interface LockHolder {
  /** The priority of an operation that holds no lock, and therefore never has to wound. */
  long NO_PRIORITY = Long.MAX_VALUE;

  /** Returns a value that is fixed across retries. The lower value wins. */
  long getPriority();

  /** Asks the holder to abort, unless it is decided, and so release its locks. */
  void wound();

  /** Returns the priority of an operation that began at {@code timeMicros}. */
  static long computePriority(long timeMicros, long tieBreaker) {
    return timeMicros << 10 | (tieBreaker & 1023);
  }

  /** Returns when the operation with {@code priority} began. */
  static long getTimeMicros(long priority) {
    return priority >> 10;
  }

  /** Creates a holder that waits for no lock itself, and is therefore never aborted. */
  static LockHolder createUnabortable() {
    return new LockHolder() {
      @Override
      public long getPriority() {
        return Long.MIN_VALUE;
      }

      @Override
      public void wound() {}
    };
  }
}
