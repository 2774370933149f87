package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.spatefs.protocol.wire.FileLock;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Converts a {@code struct flock}, whose start libfuse has made absolute. */
public final class LockRange {
  static final int STRUCT_SIZE = 32;

  private static final int START_OFFSET = 8;
  private static final int LENGTH_OFFSET = 16;
  private static final int PROCESS_OFFSET = 24;

  /** F_RDLCK, F_WRLCK and F_UNLCK. */
  private static final List<FileLock.Mode> MODES =
      List.of(FileLock.Mode.SHARED, FileLock.Mode.EXCLUSIVE, FileLock.Mode.UNLOCKED);

  private LockRange() {}

  public static FileLock.Builder decode(MemorySegment pointer) {
    MemorySegment struct = pointer.reinterpret(STRUCT_SIZE);
    long start = struct.get(JAVA_LONG, START_OFFSET);
    long length = struct.get(JAVA_LONG, LENGTH_OFFSET);
    return FileLock.newBuilder()
        .setMode(MODES.get(struct.get(JAVA_SHORT, 0)))
        .setStart(start)
        .setEnd(length == 0 ? Long.MAX_VALUE : start + (length - 1))
        .setProcessId(struct.get(JAVA_INT, PROCESS_OFFSET));
  }

  static void encode(FileLock lock, MemorySegment struct) {
    struct.set(JAVA_SHORT, 0, (short) MODES.indexOf(lock.getMode()));
    struct.set(JAVA_LONG, START_OFFSET, lock.getStart());
    struct.set(
        JAVA_LONG,
        LENGTH_OFFSET,
        lock.getEnd() == Long.MAX_VALUE ? 0 : lock.getEnd() - lock.getStart() + 1);
    struct.set(JAVA_INT, PROCESS_OFFSET, lock.getProcessId());
  }
}
