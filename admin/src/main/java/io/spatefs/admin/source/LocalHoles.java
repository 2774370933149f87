package io.spatefs.admin.source;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.spatefs.client.content.DataSeeker;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Skips the holes of local files, so that the time to read one depends only on its data. */
public final class LocalHoles {
  private static final int SEEK_DATA = 3;
  private static final int ENXIO = 6;
  private static final MethodHandle SEEK =
      LibC.bindFunction("lseek", JAVA_INT, JAVA_LONG, JAVA_INT);

  private LocalHoles() {}

  /** The service that {@link DataSeeker#getInstalled} finds. */
  public static final class Provider implements DataSeeker {
    @Override
    public long findData(int descriptor, long offset) {
      return LocalHoles.findData(descriptor, offset);
    }
  }

  /** Implements {@link DataSeeker}. */
  public static long findData(int descriptor, long offset) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      long result =
          LibC.callFunction(() -> (long) SEEK.invokeExact(errno, descriptor, offset, SEEK_DATA));
      if (result >= 0) {
        return result;
      }
      return errno.get(JAVA_INT, 0) == ENXIO ? Long.MAX_VALUE : offset;
    }
  }
}
