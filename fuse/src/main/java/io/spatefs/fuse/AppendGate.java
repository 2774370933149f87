package io.spatefs.fuse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.fuse.libfuse.CallingThread;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the publications of a file out of its appending write(2) calls. The kernel may send one
 * call as several requests and does not mark the last, and a publication between two of them would
 * let another mount append in the middle. A call has ended when its thread's count of completed
 * writes has changed. See journal/mount-open-files.md.
 */
final class AppendGate {
  private static final int PAGE_BYTES = 4096;

  /** Longer calls may be split. It is also the most that the kernel sends in one request. */
  private static final int MAX_ATOMIC_BYTES = 1 << 20;

  /** The timeout is counted in steps, so that a pause of the whole machine does not use it up. */
  private static final int PROBE_COUNT = 500;

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(2);

  /** Held by a publication, and while a call starts. Fair, so that neither starves the other. */
  private final Lock turn = new ReentrantLock(true);

  private volatile @Nullable Call lastCall;

  interface Action {
    void run() throws IOException;
  }

  interface Appender {
    void appendBytes(boolean continuation) throws IOException;
  }

  /** {@code writeCount} is the thread's count of completed writes, if it is readable. */
  private record Call(
      CallingThread thread,
      OptionalLong writeCount,
      AtomicLong byteCount,
      CompletableFuture<Boolean> end) {}

  /** Runs one request of an append. The kernel sends those of a file one at a time. */
  void runAppend(CallingThread thread, long offset, long length, Appender appender)
      throws IOException {
    OptionalLong writeCount = thread.readWriteCount();
    Call call = lastCall;
    boolean continuation =
        call != null
            && !call.end().isDone()
            && call.thread().equals(thread)
            && call.writeCount().equals(writeCount);
    if (call == null || !continuation) {
      call = startCall(thread, writeCount);
    }
    boolean mayContinue = false;
    try {
      appender.appendBytes(continuation);
      mayContinue =
          call.byteCount().addAndGet(length) < MAX_ATOMIC_BYTES
              && (writeCount.isPresent() || endsAtPageLimit(offset, length));
    } finally {
      if (!mayContinue) {
        call.end().complete(true);
      }
    }
  }

  /** Runs {@code action} while no call is under way. {@code threadId} is the requester's, or 0. */
  void runBetweenAppends(int threadId, Action action) throws IOException {
    Call call = lastCall;
    if (call != null && threadId != 0 && call.thread().id() == threadId) {
      call.end().complete(true);
    }
    turn.lock();
    try {
      awaitEnd(lastCall);
      action.run();
    } finally {
      turn.unlock();
    }
  }

  /**
   * Without a write count, this predicts a further request unless the caller's buffer is paged out:
   * the kernel ends one after a partial first page, or after 256 pages.
   */
  private static boolean endsAtPageLimit(long offset, long length) {
    return offset % PAGE_BYTES != 0
        && (offset + length) % PAGE_BYTES == 0
        && (length < PAGE_BYTES || length > MAX_ATOMIC_BYTES - PAGE_BYTES);
  }

  private Call startCall(CallingThread thread, OptionalLong writeCount) {
    Call previous = lastCall;
    if (previous != null) {
      previous.end().complete(true);
    }
    Call call = new Call(thread, writeCount, new AtomicLong(), new CompletableFuture<>());
    turn.lock();
    try {
      lastCall = call;
    } finally {
      turn.unlock();
    }
    return call;
  }

  /** Probes on another thread: the read blocks during an execve, which may wait for this file. */
  private static void awaitEnd(@Nullable Call call) {
    if (call != null && !call.end().isDone()) {
      Thread.startVirtualThread(() -> probeUntilEnd(call));
      call.end().join();
    }
  }

  private static void probeUntilEnd(Call call) {
    for (int probe = 0;
        probe < PROBE_COUNT
            && !call.end().isDone()
            && call.thread().readWriteCount().equals(call.writeCount());
        probe++) {
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
    }
    call.end().complete(true);
  }
}
