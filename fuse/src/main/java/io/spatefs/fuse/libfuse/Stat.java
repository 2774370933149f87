package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The fields of a {@code struct stat} that vary. The inode number is also the FUSE node id. */
public record Stat(
    long inode, int mode, int uid, int gid, long size, long mtimeMicros, long ctimeMicros) {
  public static final int S_IFMT = 0170000;
  public static final int S_IFDIR = 0040000;
  public static final int S_IFREG = 0100000;
  public static final int S_IFLNK = 0120000;

  // The layout on x86-64.
  static final int STRUCT_SIZE = 144;
  private static final int INODE_OFFSET = 8;
  private static final int MODE_OFFSET = 24;
  private static final int LINK_COUNT_OFFSET = 16;
  private static final int UID_OFFSET = 28;
  private static final int GID_OFFSET = 32;
  private static final int SIZE_OFFSET = 48;
  private static final int BLOCK_SIZE_OFFSET = 56;
  private static final int BLOCK_COUNT_OFFSET = 64;
  private static final int ATIME_OFFSET = 72;
  private static final int MTIME_OFFSET = 88;
  private static final int CTIME_OFFSET = 104;

  /** Programs size their buffers by it, and every write call is a round trip to the daemon. */
  private static final int PREFERRED_IO_BYTES = 128 << 10;

  static Stat decode(MemorySegment pointer) {
    MemorySegment struct = pointer.reinterpret(STRUCT_SIZE);
    return new Stat(
        struct.get(JAVA_LONG, INODE_OFFSET),
        struct.get(JAVA_INT, MODE_OFFSET),
        struct.get(JAVA_INT, UID_OFFSET),
        struct.get(JAVA_INT, GID_OFFSET),
        struct.get(JAVA_LONG, SIZE_OFFSET),
        decodeTime(struct, MTIME_OFFSET),
        decodeTime(struct, CTIME_OFFSET));
  }

  void encode(MemorySegment struct) {
    struct.set(JAVA_LONG, INODE_OFFSET, inode);
    // For a directory, 1 tells programs such as find that the number of subdirectories is unknown.
    struct.set(JAVA_LONG, LINK_COUNT_OFFSET, 1);
    struct.set(JAVA_INT, MODE_OFFSET, mode);
    struct.set(JAVA_INT, UID_OFFSET, uid);
    struct.set(JAVA_INT, GID_OFFSET, gid);
    struct.set(JAVA_LONG, SIZE_OFFSET, size);
    struct.set(JAVA_LONG, BLOCK_SIZE_OFFSET, PREFERRED_IO_BYTES);
    struct.set(JAVA_LONG, BLOCK_COUNT_OFFSET, Math.ceilDiv(size, 512));
    encodeTime(struct, ATIME_OFFSET, mtimeMicros);
    encodeTime(struct, MTIME_OFFSET, mtimeMicros);
    encodeTime(struct, CTIME_OFFSET, ctimeMicros);
  }

  private static long decodeTime(MemorySegment struct, long offset) {
    return TimeUnit.MICROSECONDS.convert(
        Duration.ofSeconds(
            struct.get(JAVA_LONG, offset), struct.get(JAVA_LONG, offset + Long.BYTES)));
  }

  private static void encodeTime(MemorySegment struct, long offset, long micros) {
    struct.set(JAVA_LONG, offset, Math.floorDiv(micros, 1_000_000));
    struct.set(JAVA_LONG, offset + Long.BYTES, Math.floorMod(micros, 1_000_000) * 1_000L);
  }
}
