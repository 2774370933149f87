package io.spatefs.fuse;

import java.io.InterruptedIOException;

/**
 * Tracks whether a file's pending appends end with a whole write(2). The kernel sends one such call
 * as several requests and does not mark the last, and a publication between two of them would let
 * another mount append in the middle. Guarded by the monitor that {@link #await} is given.
 */
final class AppendBoundary {
  private static final int PAGE_BYTES = 4096;
  private static final int MAX_REQUEST_BYTES = 256 * PAGE_BYTES;

  /** The timeout is counted in steps, so that a pause of the whole machine does not use it up. */
  private static final int WAIT_STEP_COUNT = 20;

  private static final long WAIT_STEP_MILLIS = 50;

  private volatile boolean open;
  private int threadId;
  private long requestCount;

  /**
   * Within the first 1 MiB of a call, the kernel ends a request early only after a partial first
   * page, or after 256 pages of which the first is partial.
   */
  static boolean mayContinue(long offset, long length) {
    return offset % PAGE_BYTES != 0
        && (offset + length) % PAGE_BYTES == 0
        && (length < PAGE_BYTES || length > MAX_REQUEST_BYTES - PAGE_BYTES);
  }

  boolean isOpen() {
    return open;
  }

  /** The kernel serializes the writes of a file, so any request ends the previous one's wait. */
  void recordWrite(Object monitor, int writerThreadId, boolean mayContinue) {
    if (open) {
      monitor.notifyAll();
    }
    open = mayContinue;
    threadId = writerThreadId;
    requestCount++;
  }

  /** Waits until the last write(2) has ended, which it has if its thread is the caller. */
  void await(Object monitor, int callerThreadId) throws InterruptedIOException {
    if (callerThreadId == threadId && threadId != 0) {
      open = false;
    }
    try {
      for (int step = 0; open && step < WAIT_STEP_COUNT; ) {
        long startCount = requestCount;
        monitor.wait(WAIT_STEP_MILLIS);
        step = requestCount == startCount ? step + 1 : 0;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the rest of an append");
    }
    open = false;
  }
}
