package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel reject a reply that is written late. A reply's cache timeouts are relative, so a
 * pause of this process between computing and writing them would extend them past the lease.
 *
 * <p>The reply's error field is gathered from a guard word in the completion ring of Linux AIO.
 * When the window ends, the poll of a timerfd completes, and the kernel stores an invalid error
 * there, whether or not this process runs. See journal/mount-kernel-cache.md.
 */
final class SendWindow {
  static final long DURATION_NANOS = 10_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(SendWindow.class);

  private static final long POLLIN = 1;
  private static final int CLOCK_MONOTONIC = 1;
  private static final int TFD_TIMER_ABSTIME = 1;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** The errors of FUSE replies are negative. */
  private static final long INVALID_ERROR = 1;

  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  interface LibC {
    int timerfdCreate(int clock, int flags);

    int timerfdSettime(int timer, int flags, MemorySegment value, MemorySegment oldValue);
  }

  interface Sender {
    /** {@code guard} is an int that is 0 until the {@link System#nanoTime} {@code endNanos}. */
    boolean sendReply(MemorySegment guard, long endNanos);
  }

  private final int timer = LIBC.timerfdCreate(CLOCK_MONOTONIC, 0);
  private final @Nullable AioContext context = AioContext.create(1).orElse(null);

  /** Senders hold the read lock, so that their guard's slot is not reused. */
  private final StampedLock lock = new StampedLock();

  private volatile MemorySegment guard = MemorySegment.NULL;
  private long endNanos;

  SendWindow() {
    startWindow();
    if (guard.address() == 0) {
      LOGGER.warn("io_setup or io_submit failed, so the kernel caches no names or attributes");
    }
  }

  /** Returns the result of {@code sender}, or false if no window could be started. */
  boolean trySend(Sender sender) {
    if (!isOpen()) {
      long stamp = lock.writeLock();
      try {
        startWindow();
      } finally {
        lock.unlockWrite(stamp);
      }
    }
    long stamp = lock.readLock();
    try {
      return isOpen() && sender.sendReply(guard, endNanos);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  private boolean isOpen() {
    MemorySegment current = guard;
    return current.address() != 0 && current.get(JAVA_INT, 0) == 0;
  }

  private void startWindow() {
    if (context == null || isOpen()) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      if (guard.address() != 0 && !context.removeEvents(1)) {
        return;
      }
      guard = MemorySegment.NULL;
      MemorySegment next = context.getNextEvent();
      next.set(JAVA_INT, 0, 0);
      endNanos = System.nanoTime() + DURATION_NANOS;
      MemorySegment expiry =
          arena.allocateFrom(
              JAVA_LONG, 0, 0, endNanos / NANOS_PER_SECOND, endNanos % NANOS_PER_SECOND);
      MemorySegment poll =
          arena.allocateFrom(
              JAVA_LONG,
              AioContext.encodeControlBlock(
                  INVALID_ERROR, AioContext.IOCB_CMD_POLL, timer, POLLIN, 0));
      if (LIBC.timerfdSettime(timer, TFD_TIMER_ABSTIME, expiry, MemorySegment.NULL) == 0
          && context.submit(arena.allocateFrom(ADDRESS, poll)) == 1) {
        guard = next;
      }
    }
  }
}
