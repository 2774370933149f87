package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.spatefs.protocol.wire.FileLock;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A request of the kernel. Only its first reply counts, which {@link PendingRequests} may have
 * sent. A method that returns false was too late, and the kernel does not know what it described.
 */
public final class Request {
  private static final int ENTRY_SIZE = 176;
  private static final int ENTRY_STAT_OFFSET = 16;

  /** In {@code struct fuse_req}, the id follows the pointer to the session. */
  private static final int REQUEST_ID_OFFSET = 8;

  private static final long BLOCK_BYTES = 4096;

  /** Completes when the callback has returned, which can be after a killed caller has exited. */
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final LibFuse library;
  private final MemorySegment pointer;
  private final Arena arena;
  private final FuseSession session;
  private final CallingThread thread;
  private final AtomicBoolean answered = new AtomicBoolean();
  private final CallStatistics statistics;
  private final long startNanos = System.nanoTime();

  Request(
      LibFuse library,
      MemorySegment pointer,
      Arena arena,
      FuseSession session,
      CallStatistics statistics) {
    this.statistics = statistics;
    this.library = library;
    this.pointer = pointer;
    this.arena = arena;
    this.session = session;
    thread = CallingThread.decode(library.fuseReqCtx(pointer));
  }

  public CallingThread getThread() {
    return thread;
  }

  public void awaitCompletion() {
    completion.join();
  }

  /** Runs {@code listener} when the callback has returned. */
  public void addCompletionListener(Runnable listener) {
    var _ = completion.thenRun(listener);
  }

  public boolean isAnswered() {
    return answered.get();
  }

  /**
   * Returns whether the caller has received a signal. The monitor keeps a reply from freeing the
   * request.
   */
  public synchronized boolean isInterrupted() {
    return !answered.get() && library.fuseReqInterrupted(pointer) != 0;
  }

  /** Returns a native buffer that lives as long as the request. */
  public ByteBuffer allocateBuffer(long size) {
    return arena.allocate(size).asByteBuffer();
  }

  /** Returns an empty reply for one entry or one inode's attributes. */
  public MetadataReply createReply() {
    return createReply(MetadataReply.ENTRY_SIZE);
  }

  public MetadataReply createReply(long capacity) {
    return new MetadataReply(arena, capacity);
  }

  public void replySuccess() {
    sendReply(() -> library.fuseReplyErr(pointer, 0));
  }

  public void replyNone() {
    if (!answered.getAndSet(true)) {
      library.fuseReplyNone(pointer);
    }
  }

  public void replyError(Errno errno) {
    sendReply(() -> library.fuseReplyErr(pointer, errno.getNumber()), errno);
  }

  public boolean replyEntry(Stat stat) {
    MemorySegment entry = encodeEntry(stat);
    return sendReply(() -> library.fuseReplyEntry(pointer, entry));
  }

  /** Bypasses libfuse, which could write the reply's timeouts after their deadlines. */
  public boolean replyMetadata(MetadataReply reply) {
    return sendReply(
        () -> {
          long id =
              pointer.reinterpret(REQUEST_ID_OFFSET + Long.BYTES).get(JAVA_LONG, REQUEST_ID_OFFSET);
          boolean accepted = session.writeReply(id, reply);
          library.fuseReplyNone(pointer);
          return accepted ? 0 : -1;
        });
  }

  public boolean replyCreate(Stat stat, FileInfo file) {
    MemorySegment entry = encodeEntry(stat);
    return sendReply(() -> library.fuseReplyCreate(pointer, entry, file.struct()));
  }

  public boolean replyAttributes(Stat stat) {
    MemorySegment struct = arena.allocate(Stat.STRUCT_SIZE, Long.BYTES);
    stat.encode(struct);
    return sendReply(() -> library.fuseReplyAttr(pointer, struct, 0));
  }

  public boolean replyOpen(FileInfo file) {
    return sendReply(() -> library.fuseReplyOpen(pointer, file.struct()));
  }

  public boolean replyWrite(long byteCount) {
    return sendReply(() -> library.fuseReplyWrite(pointer, byteCount));
  }

  public void replyLock(FileLock lock) {
    MemorySegment struct = arena.allocate(LockRange.STRUCT_SIZE, Long.BYTES);
    LockRange.encode(lock, struct);
    sendReply(() -> library.fuseReplyLock(pointer, struct));
  }

  public void replyOffset(long offset) {
    sendReply(() -> library.fuseReplyLseek(pointer, offset));
  }

  /** Answers getxattr or listxattr, whose {@code bufferSize} of 0 asks for the length only. */
  public void replyXattr(byte[] bytes, long bufferSize) {
    if (bufferSize == 0) {
      sendReply(() -> library.fuseReplyXattr(pointer, bytes.length));
    } else if (bufferSize < bytes.length) {
      replyError(Errno.ERANGE);
    } else {
      replyBuffer(allocateBuffer(bytes.length).put(bytes));
    }
  }

  /** Replies with the bytes before the position of a buffer from {@link #allocateBuffer}. */
  public void replyBuffer(ByteBuffer buffer) {
    sendReply(
        () -> library.fuseReplyBuf(pointer, MemorySegment.ofBuffer(buffer.flip()), buffer.limit()));
  }

  public void replyCapacity(
      long totalBytes,
      long freeBytes,
      long totalEntryCount,
      long freeEntryCount,
      int maxNameBytes) {
    long freeBlocks = freeBytes / BLOCK_BYTES;
    // struct statvfs. The zeros are the file system id, flags and padding.
    MemorySegment struct =
        arena.allocateFrom(
            JAVA_LONG,
            new long[] {
              BLOCK_BYTES,
              BLOCK_BYTES,
              totalBytes / BLOCK_BYTES,
              freeBlocks,
              freeBlocks,
              totalEntryCount,
              freeEntryCount,
              freeEntryCount,
              0,
              0,
              maxNameBytes,
              0,
              0,
              0
            });
    sendReply(() -> library.fuseReplyStatfs(pointer, struct));
  }

  private boolean sendReply(IntSupplier reply) {
    return sendReply(reply, null);
  }

  private synchronized boolean sendReply(IntSupplier reply, @Nullable Errno errno) {
    if (answered.getAndSet(true)) {
      return false;
    }
    statistics.recordCall(System.nanoTime() - startNanos, errno);
    return reply.getAsInt() == 0;
  }

  private MemorySegment encodeEntry(Stat stat) {
    MemorySegment entry = arena.allocate(ENTRY_SIZE, Long.BYTES);
    entry.set(JAVA_LONG, 0, stat.inode());
    stat.encode(entry.asSlice(ENTRY_STAT_OFFSET));

    return entry;
  }
}
