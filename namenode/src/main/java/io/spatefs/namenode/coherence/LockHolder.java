package io.spatefs.namenode.coherence;

/** An undecided operation or a rename intent that holds locks. Conflicts follow wound-wait. */
public interface LockHolder {
  /** The priority of an operation that holds no lock, and therefore never has to wound. */
  long NO_PRIORITY = Long.MAX_VALUE;

  /** Returns a value that is fixed across retries. The lower value wins. */
  long getPriority();

  /** Asks the holder to abort, unless it is decided, and so release its locks. */
  void wound();
}
