package io.spatefs.fuse.libfuse;

import static io.spatefs.fuse.libfuse.DescriptorCalls.LIBC;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Reads the kernel's requests, and runs each on the thread that read it. Waking a thread costs
 * several times as much as a cached answer, so one thread spins briefly for the next request. The
 * others wait in epoll, which is disarmed only during that spin, so a callback may block. See
 * journal/mount-requests.md.
 */
final class RequestLoop {
  /** A request must reach a thread before its caller can be killed, also during an outage. */
  private static final int MAX_THREAD_COUNT = 8192;

  /** One runs the next request, and the other waits meanwhile. */
  private static final int MIN_IDLE_THREAD_COUNT = 2;

  private static final long SPIN_NANOS = 100_000;

  /**
   * Beside more running callbacks, the callers are concurrent, and a spin only delays the requests
   * that arrive together. A serial caller has a few in the background, such as releases.
   */
  private static final int MAX_BUSY_COUNT_FOR_SPIN = 3;

  /** After n consecutive spins without a request, 2^n / 4 spins are skipped. */
  private static final int MAX_BACKOFF_EXPONENT = 8;

  private static final int F_SETFL = 4;
  private static final int O_NONBLOCK = 04000;
  private static final int EPOLL_CLOEXEC = 02000000;
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_MOD = 3;
  private static final int EPOLLIN = 1;
  private static final int EPOLLONESHOT = 1 << 30;
  private static final int EPOLL_EVENT_SIZE = 12;
  private static final int FUSE_BUF_MEMORY_OFFSET = 16;
  private static final int NO_REQUEST = -Errno.EAGAIN.getNumber();

  /** Completes at the unmount, when callbacks may still be running. */
  final CompletableFuture<Void> unmounted = new CompletableFuture<>();

  private final ToIntFunction<MemorySegment> receiver;
  private final Consumer<MemorySegment> processor;
  private final int descriptor;
  private final int idleTimeoutMillis;
  private final int epoll = LIBC.epollCreate1(EPOLL_CLOEXEC);
  private final MemorySegment armedEvent =
      Arena.ofAuto().allocateFrom(JAVA_INT, EPOLLONESHOT | EPOLLIN, 0, 0);
  private final MemorySegment disarmedEvent =
      Arena.ofAuto().allocateFrom(JAVA_INT, EPOLLONESHOT, 0, 0);
  private final ThreadFactory threads =
      Thread.ofPlatform().daemon().name("spate-fuse-", 0).factory();
  private final AtomicInteger threadCount = new AtomicInteger();
  private final AtomicInteger idleThreadCount = new AtomicInteger();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private volatile int exitErrno;

  /** Guards the next two fields. */
  private final ReentrantLock spinLock = new ReentrantLock();

  private int failedSpinCount;
  private int skippedSpinCount;

  /**
   * @param receiver reads a request into a {@code struct fuse_buf}, and returns its size, 0 after
   *     an unmount, or a negated errno
   * @param processor runs the request in that buffer
   * @param descriptor the file descriptor that {@code receiver} reads
   * @param idleTimeout how long a surplus thread waits for a request before it exits
   */
  RequestLoop(
      ToIntFunction<MemorySegment> receiver,
      Consumer<MemorySegment> processor,
      int descriptor,
      Duration idleTimeout) {
    this.receiver = receiver;
    this.processor = processor;
    this.descriptor = descriptor;
    idleTimeoutMillis = Math.toIntExact(idleTimeout.toMillis());
  }

  /**
   * Returns after an unmount, once every callback has returned, or when {@link #stop} is called.
   */
  void run() throws IOException {
    if (LIBC.fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0
        || LIBC.epollCtl(epoll, EPOLL_CTL_ADD, descriptor, armedEvent) != 0) {
      throw new IOException("cannot add the FUSE device to an epoll instance");
    }
    if (!tryStartThread()) {
      throw new IOException("cannot start a thread for the mount's requests");
    }
    finished.join();
    if (exitErrno != 0) {
      throw new IOException("the FUSE session failed with errno " + exitErrno);
    }
  }

  /** Must follow the close of the descriptor, which wakes no thread. */
  void stop() {
    finished.complete(null);
  }

  int getThreadCount() {
    return threadCount.get();
  }

  private boolean tryStartThread() {
    threadCount.incrementAndGet();
    idleThreadCount.incrementAndGet();
    try {
      threads.newThread(this::runThread).start();
      return true;
    } catch (OutOfMemoryError e) {
      // At the process limit, the existing threads serve the requests.
      threadCount.decrementAndGet();
      idleThreadCount.decrementAndGet();
      return false;
    }
  }

  private void runThread() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(LibFuse.FUSE_BUF_SIZE, Long.BYTES);
      MemorySegment event = arena.allocate(EPOLL_EVENT_SIZE);
      int result = awaitRequest(buffer, event);
      while (result > 0) {
        if (idleThreadCount.decrementAndGet() == 0 && threadCount.get() < MAX_THREAD_COUNT) {
          tryStartThread();
        }
        processor.accept(buffer);
        idleThreadCount.incrementAndGet();
        result = spinForRequest(buffer);
        if (isRetryable(result)) {
          result = awaitRequest(buffer, event);
        }
      }
      LIBC.free(buffer.get(ADDRESS, FUSE_BUF_MEMORY_OFFSET));
      if (result == 0) {
        unmounted.complete(null);
      }
      if (result < 0 && !isRetryable(result)) {
        exitErrno = -result;
        stop();
      }
    } finally {
      if (threadCount.decrementAndGet() == 0) {
        stop();
      }
    }
  }

  /** Returns the result of {@link #receiver}, which is retryable if the thread exits. */
  private int awaitRequest(MemorySegment buffer, MemorySegment event) {
    int result = NO_REQUEST;
    while (isRetryable(result)) {
      boolean surplus = idleThreadCount.get() > MIN_IDLE_THREAD_COUNT;
      int eventCount = LIBC.epollWait(epoll, event, 1, surplus ? idleTimeoutMillis : -1);
      if (eventCount > 0) {
        result = receiver.applyAsInt(buffer);
        setEvent(armedEvent);
      } else if (eventCount == 0 && tryRemoveIdleThread()) {
        break;
      }
    }
    return result;
  }

  private boolean tryRemoveIdleThread() {
    return idleThreadCount.getAndUpdate(count -> count > MIN_IDLE_THREAD_COUNT ? count - 1 : count)
        > MIN_IDLE_THREAD_COUNT;
  }

  /** Returns the result of {@link #receiver}. */
  private int spinForRequest(MemorySegment buffer) {
    if (threadCount.get() - idleThreadCount.get() > MAX_BUSY_COUNT_FOR_SPIN
        || !spinLock.tryLock()) {
      return NO_REQUEST;
    }
    try {
      if (skippedSpinCount++ < (1 << failedSpinCount) / 4) {
        return NO_REQUEST;
      }
      skippedSpinCount = 0;
      setEvent(disarmedEvent);
      long startNanos = System.nanoTime();
      int result;
      boolean expired;
      do {
        result = receiver.applyAsInt(buffer);
        expired = System.nanoTime() - startNanos > SPIN_NANOS;
      } while (isRetryable(result) && !expired);
      setEvent(armedEvent);
      // A spin that was preempted has failed too: it has delayed requests, on a busy machine.
      failedSpinCount = expired ? Math.min(failedSpinCount + 1, MAX_BACKOFF_EXPONENT) : 0;
      return result;
    } finally {
      spinLock.unlock();
    }
  }

  private void setEvent(MemorySegment event) {
    LIBC.epollCtl(epoll, EPOLL_CTL_MOD, descriptor, event);
  }

  private static boolean isRetryable(int result) {
    return result == NO_REQUEST || result == -Errno.EINTR.getNumber();
  }
}
