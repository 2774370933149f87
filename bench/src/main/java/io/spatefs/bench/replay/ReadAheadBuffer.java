package io.spatefs.bench.replay;

import io.spatefs.protocol.SpatePath;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of lines that have been read and not finished. One thread reserves. */
final class ReadAheadBuffer {
  private static final int CAPACITY_BYTES =
      (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);

  /** The reader waits for this much room at once, so that it is not woken for each line. */
  private static final int RESERVATION_BYTES = 1 << 18;

  private static final int LINE_OVERHEAD_BYTES = 300;

  private final Semaphore freeBytes = new Semaphore(CAPACITY_BYTES);
  private volatile @Nullable RuntimeException failure;
  private int reservedBytes;

  /** Blocks until there is room for {@code line}. */
  void reserveLine(TraceLine line) {
    reservedBytes -= estimateBytes(line);
    if (reservedBytes < 0) {
      acquireBytes(RESERVATION_BYTES);
      reservedBytes += RESERVATION_BYTES;
    }
  }

  void releaseLine(TraceLine line) {
    freeBytes.release(estimateBytes(line));
  }

  /** Blocks until every line has been released. */
  void awaitEmpty() {
    acquireBytes(CAPACITY_BYTES - reservedBytes);
  }

  /** Makes the reserving thread throw {@code cause}. */
  synchronized void abort(RuntimeException cause) {
    if (failure == null) {
      failure = cause;
      freeBytes.release(CAPACITY_BYTES);
    }
  }

  private void acquireBytes(int byteCount) {
    freeBytes.acquireUninterruptibly(byteCount);
    RuntimeException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  private static int estimateBytes(TraceLine line) {
    SpatePath destination = line.operation().destination();
    return LINE_OVERHEAD_BYTES
        + line.operation().path().encode().size()
        + (destination == null ? 0 : destination.encode().size());
  }
}
