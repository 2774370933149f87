package io.spatefs.admin.source;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The JDK drops the nanoseconds of a time whose count of them overflows a long. */
final class LocalTimes {
  private static final long MAX_EXACT_SECONDS = TimeUnit.NANOSECONDS.toSeconds(Long.MAX_VALUE) - 1;
  private static final int AT_FDCWD = -100;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int STATX_MTIME = 0x40;
  private static final int STATX_BYTES = 256;
  private static final int MTIME_OFFSET = 112;

  private LocalTimes() {}

  static Instant readExactMtime(Path file, Instant reported) {
    if (Math.abs(reported.getEpochSecond()) <= MAX_EXACT_SECONDS) {
      return reported;
    }
    MethodHandle statx = LibC.bindFunction("statx", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment path = LocalXattrs.allocateString(arena, LocalPaths.getBytes(file));
      MemorySegment result = arena.allocate(STATX_BYTES, Long.BYTES);
      int status =
          (int)
              LibC.callFunction(
                  () ->
                      (long)
                          statx.invokeExact(
                              errno, AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, STATX_MTIME, result));
      return status != 0
          ? reported
          : Instant.ofEpochSecond(
              result.get(JAVA_LONG, MTIME_OFFSET), result.get(JAVA_INT, MTIME_OFFSET + Long.BYTES));
    }
  }
}
