package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Invalidates the attributes of the watched nodes when this process is stopped or frozen.
 *
 * <p>A thread waits inside one io_submit(2), whose second control block is a blocking read. A
 * signal or the freezer interrupts that read, and the kernel runs the remaining blocks before the
 * thread stops. Each of those writes a notification, which it reads from memory only then. See
 * journal/mount-kernel-cache.md.
 */
final class StopWatchdog implements AutoCloseable {
  /** It counts against fs.aio-max-nr, whose default is 65,536. */
  private static final int BLOCK_COUNT = 1024;

  /** The event of the first block shows that the thread is in the kernel. */
  private static final int READ_INDEX = 1;

  /** A slot has a control block and its buffer. */
  private static final int SLOT_SIZE = 128;

  // struct fuse_out_header, and struct fuse_notify_inval_inode_out.
  private static final int NOTIFICATION_SIZE = 40;
  private static final long FUSE_NOTIFY_INVAL_INODE = 2;
  private static final int NODE_ID_OFFSET = AioContext.CONTROL_BLOCK_SIZE + 16;
  private static final long NO_NODE_ID = 0;
  private static final long NO_PAGES_OFFSET = -1;

  private static final int EFD_CLOEXEC = 02000000;

  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  interface LibC {
    int eventfd(int initialValue, int flags);

    int eventfdWrite(int descriptor, long value);
  }

  private final AioContext context;
  private final int closeEvent = LIBC.eventfd(0, EFD_CLOEXEC);
  private final MemorySegment slots =
      Arena.ofAuto().allocate((long) SLOT_SIZE * BLOCK_COUNT, SLOT_SIZE);
  private final MemorySegment blocks = Arena.ofAuto().allocate(ADDRESS, BLOCK_COUNT);
  private final BitSet usedIndexes = new BitSet();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("spate-stop-watchdog").unstarted(this::submitUntilClosed);
  private volatile boolean closed;

  private StopWatchdog(AioContext context, int device) {
    this.context = context;
    usedIndexes.set(0, READ_INDEX + 1);
    for (int index = 0; index < BLOCK_COUNT; index++) {
      MemorySegment slot = slots.asSlice((long) SLOT_SIZE * index, SLOT_SIZE);
      long[] block =
          AioContext.encodeControlBlock(
              0,
              index == READ_INDEX ? AioContext.IOCB_CMD_PREAD : AioContext.IOCB_CMD_PWRITE,
              index == READ_INDEX ? closeEvent : device,
              slot.address() + AioContext.CONTROL_BLOCK_SIZE,
              NOTIFICATION_SIZE);
      LongStream notification =
          LongStream.of(
              NOTIFICATION_SIZE | FUSE_NOTIFY_INVAL_INODE << 32, 0, NO_NODE_ID, NO_PAGES_OFFSET, 0);
      slot.copyFrom(
          MemorySegment.ofArray(LongStream.concat(LongStream.of(block), notification).toArray()));
      blocks.setAtIndex(ADDRESS, index, slot);
    }
    thread.start();
  }

  /** The result is empty without Linux AIO. It must be closed before {@code device}. */
  static Optional<StopWatchdog> start(int device) {
    return AioContext.create(BLOCK_COUNT).map(context -> new StopWatchdog(context, device));
  }

  /**
   * Returns the action that ends the watch. The result is empty if all slots are in use, or if the
   * thread is not waiting.
   */
  synchronized Optional<Runnable> addWatch(long nodeId) {
    int index = usedIndexes.nextClearBit(0);
    if (index == BLOCK_COUNT) {
      return Optional.empty();
    }
    setNodeId(index, nodeId);
    // The kernel posts the read's event before it reads the slot.
    VarHandle.fullFence();
    if (context.countEvents() != READ_INDEX) {
      setNodeId(index, NO_NODE_ID);
      return Optional.empty();
    }
    usedIndexes.set(index);
    return Optional.of(() -> removeWatch(index));
  }

  private synchronized void removeWatch(int index) {
    setNodeId(index, NO_NODE_ID);
    usedIndexes.clear(index);
  }

  @Override
  public void close() {
    closed = true;
    LIBC.eventfdWrite(closeEvent, 1);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void setNodeId(int index, long nodeId) {
    slots.set(JAVA_LONG, (long) SLOT_SIZE * index + NODE_ID_OFFSET, nodeId);
  }

  private void submitUntilClosed() {
    long submittedCount;
    do {
      submittedCount = context.submit(blocks);
      context.removeEvents(Math.max(submittedCount, 0));
    } while (submittedCount == BLOCK_COUNT && !closed);
  }
}
