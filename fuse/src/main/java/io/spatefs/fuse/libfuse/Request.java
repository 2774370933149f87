package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.protocol.wire.FileLock;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * A request of the kernel. Only its first reply counts, which {@link PendingRequests} may have
 * sent. A method that returns false was too late, and the kernel does not know what it described.
 */
public final class Request {
  private static final long BLOCK_BYTES = 4096;

  /** The callbacks of these members must not block after a successful reply. */
  private static final Set<Member> MEMBERS_WITH_FINAL_REPLY =
      EnumSet.of(
          Member.LOOKUP,
          Member.GETATTR,
          Member.READLINK,
          Member.ACCESS,
          Member.GETXATTR,
          Member.OPEN,
          Member.READ,
          Member.WRITE,
          Member.FLUSH,
          Member.OPENDIR,
          Member.READDIR,
          Member.READDIRPLUS);

  /** Other requests should not wait while the kernel copies a larger reply. */
  private static final int MAX_FINAL_REPLY_BYTES = 64 << 10;

  private final LibFuse library;
  private final FuseSession session;
  private final MemorySegment pointer;
  private final long id;
  private final CallProgress progress;
  private final Arena arena;
  private final CallingThread thread;
  private final AtomicBoolean answered = new AtomicBoolean();
  private volatile boolean finalReply;

  Request(FuseSession session, MemorySegment pointer, long id, Member member, Arena arena) {
    this.session = session;
    library = session.library;
    this.id = id;
    finalReply = MEMBERS_WITH_FINAL_REPLY.contains(member);
    this.pointer = pointer;
    this.arena = arena;
    thread = CallingThread.decode(library.fuseReqCtx(pointer));
    progress = new CallProgress(thread, member);
  }

  public CallProgress getProgress() {
    return progress;
  }

  public CallingThread getThread() {
    return thread;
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

  /** Returns an empty reply for one entry or its attributes. */
  public MetadataReply createReply() {
    return createReply(MetadataReply.MAX_SINGLE_ENTRY_SIZE);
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
    if (errno == Errno.ESTALE) {
      progress.recordStaleError();
    }
    sendReply(() -> library.fuseReplyErr(pointer, errno.getNumber()));
  }

  public boolean replyMetadata(MetadataReply reply) {
    return sendReply(
        () -> {
          boolean accepted = reply.writeReply(session.getDevice(), id, session.sendWindow);
          progress.recordReply();
          library.fuseReplyNone(pointer);
          return accepted ? 0 : -1;
        });
  }

  public boolean replyEntry(Stat stat) {
    return replyMetadata(encodeUncachedEntry(stat));
  }

  public boolean replyCreate(Stat stat, FileInfo file) {
    return replyMetadata(encodeUncachedEntry(stat).addDescriptor(file));
  }

  public void replyAttributes(Stat stat, OptionalLong deadline) {
    replyMetadata(createReply().addAttributes(stat, deadline));
  }

  public boolean replyOpen(FileInfo file) {
    return sendReply(() -> library.fuseReplyOpen(pointer, file.struct()));
  }

  public void replyWrite(long byteCount) {
    sendReply(() -> library.fuseReplyWrite(pointer, byteCount));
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
    if (buffer.position() > MAX_FINAL_REPLY_BYTES) {
      finalReply = false;
    }
    sendReply(
        () -> library.fuseReplyBuf(pointer, MemorySegment.ofBuffer(buffer.flip()), buffer.limit()));
  }

  public void replyCapacity(long totalBytes, long freeBytes, int maxNameBytes) {
    long freeBlocks = freeBytes / BLOCK_BYTES;
    // struct statvfs. The zeros are inode counts, the file system id, flags and padding.
    MemorySegment struct =
        arena.allocateFrom(
            JAVA_LONG,
            new long[] {
              BLOCK_BYTES,
              BLOCK_BYTES,
              totalBytes / BLOCK_BYTES,
              freeBlocks,
              freeBlocks,
              0,
              0,
              0,
              0,
              0,
              maxNameBytes,
              0,
              0,
              0
            });
    sendReply(() -> library.fuseReplyStatfs(pointer, struct));
  }

  private synchronized boolean sendReply(IntSupplier reply) {
    BooleanSupplier sender = () -> !answered.getAndSet(true) && reply.getAsInt() == 0;
    return finalReply ? session.loop.sendFinalReply(sender) : sender.getAsBoolean();
  }

  private MetadataReply encodeUncachedEntry(Stat stat) {
    return createReply().addEntry(stat, OptionalLong.empty(), OptionalLong.empty());
  }
}
