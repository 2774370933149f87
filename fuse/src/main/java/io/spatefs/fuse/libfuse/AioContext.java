package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** A context of Linux AIO. The kernel writes its events into memory that this process can read. */
final class AioContext {
  static final int CONTROL_BLOCK_SIZE = 64;

  static final int IOCB_CMD_PREAD = 0;
  static final int IOCB_CMD_PWRITE = 1;
  static final int IOCB_CMD_POLL = 5;

  private static final long SYS_IO_SETUP = 206;
  private static final long SYS_IO_GETEVENTS = 208;
  private static final long SYS_IO_SUBMIT = 209;

  // struct aio_ring, which is followed by its struct io_event slots.
  private static final int RING_CAPACITY_OFFSET = 4;
  private static final int RING_HEAD_OFFSET = 8;
  private static final int RING_TAIL_OFFSET = 12;
  private static final int RING_HEADER_SIZE = 32;
  private static final long EVENT_SIZE = 32;

  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  interface LibC {
    long syscall(long number, long first, long second, long third, long fourth, long fifth);
  }

  private final MemorySegment ring;

  private AioContext(MemorySegment ring) {
    this.ring = ring;
  }

  /** The result is empty if AIO is forbidden, or {@code eventCount} exceeds fs.aio-max-nr. */
  static Optional<AioContext> create(int eventCount) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment id = arena.allocate(ADDRESS);
      return LIBC.syscall(SYS_IO_SETUP, eventCount, id.address(), 0, 0, 0) == 0
          ? Optional.of(new AioContext(id.get(ADDRESS, 0).reinterpret(Integer.MAX_VALUE)))
          : Optional.empty();
    }
  }

  /** Returns the fields of a {@code struct iocb}. {@code data} is the first field of its event. */
  static long[] encodeControlBlock(long data, int opcode, int descriptor, long buffer, long size) {
    return new long[] {data, 0, opcode | (long) descriptor << 32, buffer, size, 0, 0, 0};
  }

  /** Returns the number of submitted {@code blocks}, an array of pointers, or -1. */
  long submit(MemorySegment blocks) {
    long count = blocks.byteSize() / ADDRESS.byteSize();
    return LIBC.syscall(SYS_IO_SUBMIT, ring.address(), count, blocks.address(), 0, 0);
  }

  /** Waits for {@code count} events, and returns whether they were all removed. */
  boolean removeEvents(long count) {
    try (Arena arena = Arena.ofConfined()) {
      long events = arena.allocate(EVENT_SIZE * count).address();
      return LIBC.syscall(SYS_IO_GETEVENTS, ring.address(), count, count, events, 0) == count;
    }
  }

  int countEvents() {
    long headAndTail = (long) JAVA_LONG.varHandle().getVolatile(ring, (long) RING_HEAD_OFFSET);
    return Math.floorMod(
        (int) (headAndTail >>> Integer.SIZE) - (int) headAndTail,
        ring.get(JAVA_INT, RING_CAPACITY_OFFSET));
  }

  /** Returns the memory of the next event. */
  MemorySegment getNextEvent() {
    return ring.asSlice(
        RING_HEADER_SIZE + ring.get(JAVA_INT, RING_TAIL_OFFSET) * EVENT_SIZE, EVENT_SIZE);
  }
}
