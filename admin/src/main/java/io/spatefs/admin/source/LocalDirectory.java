package io.spatefs.admin.source;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** A descriptor of a local directory. Unlike the JDK's, it needs no read permission. */
record LocalDirectory(int descriptor) implements AutoCloseable {
  private static final int O_PATH_AND_CLOEXEC = 012000000;
  private static final MethodHandle OPEN = LibC.bindFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = LibC.bindFunction("close", JAVA_INT);

  static LocalDirectory open(Path directory) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment path = LocalXattrs.allocateString(arena, LocalPaths.getBytes(directory));
      int descriptor =
          (int) LibC.callFunction(() -> (long) OPEN.invokeExact(errno, path, O_PATH_AND_CLOEXEC));
      if (descriptor < 0) {
        throw new IOException(directory + ": cannot be opened: errno " + errno.get(JAVA_INT, 0));
      }
      return new LocalDirectory(descriptor);
    }
  }

  /** Returns a symbolic link that leads to this directory wherever it is moved. */
  Path getLink() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  @Override
  public void close() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      LibC.callFunction(() -> (long) CLOSE.invokeExact(errno, descriptor));
    }
  }
}
