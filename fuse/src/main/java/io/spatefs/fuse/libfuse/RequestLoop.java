package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Reads the kernel's requests, and runs each on the thread that read it. Waking a thread costs
 * several times as much as a cached answer, so one thread spins briefly for the next request. The
 * others wait in epoll, which is disarmed meanwhile. See journal/mount-requests.md.
 */
final class RequestLoop {
  /** A request must reach a thread before its caller can be killed, also during an outage. */
  private static final int MAX_THREAD_COUNT = 8192;

  private static final int MAX_IDLE_THREAD_COUNT = 64;
  private static final long SPIN_NANOS = 150_000;

  /** After n spins in a row without a request, 2^n / 4 spins are skipped. */
  private static final int MAX_BACKOFF_EXPONENT = 8;

  private static final int F_SETFL = 4;
  private static final int O_NONBLOCK = 04000;
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_MOD = 3;
  private static final int POLLIN = 1;
  private static final int EPOLLONESHOT = 1 << 30;
  private static final int EPOLL_EVENT_SIZE = 12;
  private static final int FUSE_BUF_MEMORY_OFFSET = 16;
  private static final int REQUEST_ID_OFFSET = 8;

  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  private static final ThreadLocal<MemorySegment> THREAD_BUFFER = new ThreadLocal<>();

  interface LibC {
    int fcntl(int descriptor, int command, int argument);

    int epollCreate(int unusedSize);

    int epollCtl(int epoll, int operation, int descriptor, MemorySegment event);

    int epollWait(int epoll, MemorySegment events, int maxCount, int timeoutMillis);

    int poll(MemorySegment descriptors, long count, int timeoutMillis);

    void free(MemorySegment pointer);
  }

  private final LibFuse library;
  private final MemorySegment session;
  private final int device;
  private final int epoll = LIBC.epollCreate(1);
  private final MemorySegment armedEvent =
      Arena.ofAuto().allocateFrom(JAVA_INT, EPOLLONESHOT | POLLIN, 0, 0);
  private final MemorySegment disarmedEvent =
      Arena.ofAuto().allocateFrom(JAVA_INT, EPOLLONESHOT, 0, 0);
  private final ThreadFactory threads =
      Thread.ofPlatform().daemon().name("spate-fuse-", 0).factory();
  private final AtomicInteger threadCount = new AtomicInteger();
  private final AtomicInteger idleThreadCount = new AtomicInteger();
  private final CompletableFuture<Integer> exitErrno = new CompletableFuture<>();

  /** Guards the next three fields. */
  private final ReentrantLock spinLock = new ReentrantLock();

  private final MemorySegment pollDescriptor;
  private int failedSpinCount;
  private int skippedSpinCount;

  RequestLoop(LibFuse library, MemorySegment session) {
    this.library = library;
    this.session = session;
    device = library.fuseSessionFd(session);
    pollDescriptor = Arena.ofAuto().allocateFrom(JAVA_INT, device, POLLIN);
  }

  /** Returns when the file system is unmounted or {@link #stop} is called. */
  void run() throws IOException {
    if (LIBC.fcntl(device, F_SETFL, O_NONBLOCK) != 0
        || LIBC.epollCtl(epoll, EPOLL_CTL_ADD, device, armedEvent) != 0) {
      throw new IOException("cannot add the FUSE device to an epoll instance");
    }
    startThread();
    if (exitErrno.join() != 0) {
      throw new IOException("the FUSE session failed with errno " + exitErrno.join());
    }
  }

  void stop() {
    exitErrno.complete(0);
  }

  /** Returns fuse_in_header.unique of this thread's request, which libfuse does not expose. */
  long getRequestId() {
    return requireNonNull(THREAD_BUFFER.get())
        .get(ADDRESS, FUSE_BUF_MEMORY_OFFSET)
        .reinterpret(REQUEST_ID_OFFSET + Long.BYTES)
        .get(JAVA_LONG, REQUEST_ID_OFFSET);
  }

  /**
   * Sends a reply that ends its callback unless it fails, and returns whether it was accepted. The
   * caller's next request can arrive before the write returns, so epoll is disarmed first.
   */
  boolean sendFinalReply(BooleanSupplier reply) {
    boolean spinning = THREAD_BUFFER.get() != null && tryBeginSpin();
    boolean accepted = reply.getAsBoolean();
    if (spinning && !accepted) {
      endSpin();
    }
    return accepted;
  }

  private void startThread() {
    threadCount.incrementAndGet();
    idleThreadCount.incrementAndGet();
    try {
      threads.newThread(this::runThread).start();
    } catch (OutOfMemoryError e) {
      // At the process limit, the existing threads serve the requests.
      threadCount.decrementAndGet();
      idleThreadCount.decrementAndGet();
    }
  }

  private void runThread() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(LibFuse.FUSE_BUF_SIZE, Long.BYTES);
      THREAD_BUFFER.set(buffer);
      serveRequests(buffer, arena.allocate(EPOLL_EVENT_SIZE));
      LIBC.free(buffer.get(ADDRESS, FUSE_BUF_MEMORY_OFFSET));
    }
    threadCount.decrementAndGet();
  }

  private void serveRequests(MemorySegment buffer, MemorySegment event) {
    while (true) {
      int result = receiveBySpinning(buffer);
      while (result == -Errno.EAGAIN.getNumber() || result == -Errno.EINTR.getNumber()) {
        LIBC.epollWait(epoll, event, 1, -1);
        result = library.fuseSessionReceiveBuf(session, buffer);
        LIBC.epollCtl(epoll, EPOLL_CTL_MOD, device, armedEvent);
      }
      if (result <= 0) {
        exitErrno.complete(-result);
        return;
      }
      if (idleThreadCount.decrementAndGet() == 0 && threadCount.get() < MAX_THREAD_COUNT) {
        startThread();
      }
      library.fuseSessionProcessBuf(session, buffer);
      // A thread that has disarmed epoll must stay, because only it can arm that again.
      if (idleThreadCount.get() >= MAX_IDLE_THREAD_COUNT && !spinLock.isHeldByCurrentThread()) {
        return;
      }
      idleThreadCount.incrementAndGet();
    }
  }

  /** Returns the result of fuse_session_receive_buf. */
  private int receiveBySpinning(MemorySegment buffer) {
    int result = -Errno.EAGAIN.getNumber();
    if (tryBeginSpin()) {
      failedSpinCount = Math.min(failedSpinCount + 1, MAX_BACKOFF_EXPONENT);
      if (spinUntilReadable()) {
        failedSpinCount = 0;
        result = library.fuseSessionReceiveBuf(session, buffer);
      }
      endSpin();
    }
    return result;
  }

  private boolean tryBeginSpin() {
    if (spinLock.isHeldByCurrentThread()) {
      return true;
    }
    if (!spinLock.tryLock()) {
      return false;
    }
    if (skippedSpinCount++ < (1 << failedSpinCount) / 4) {
      spinLock.unlock();
      return false;
    }
    skippedSpinCount = 0;
    LIBC.epollCtl(epoll, EPOLL_CTL_MOD, device, disarmedEvent);
    return true;
  }

  private void endSpin() {
    LIBC.epollCtl(epoll, EPOLL_CTL_MOD, device, armedEvent);
    spinLock.unlock();
  }

  private boolean spinUntilReadable() {
    long startNanos = System.nanoTime();
    while (LIBC.poll(pollDescriptor, 1, 0) == 0) {
      if (System.nanoTime() - startNanos > SPIN_NANOS) {
        return false;
      }
    }
    return true;
  }
}
