package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** The ids by which the kernel, and a file server behind it, decide on access to a local path. */
public record Credentials(int uid, int gid, List<Integer> groupIds) {
  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  /** The system call affects one thread, whereas libc's setgroups affects all of them. */
  private static final Map<String, Long> SETGROUPS_NUMBERS = Map.of("amd64", 116L, "aarch64", 159L);

  interface LibC {
    int setfsuid(int uid);

    int setfsgid(int gid);

    long syscall(long number, long count, MemorySegment groupIds);
  }

  /** Runs {@code task} with these ids, on a new thread that ends with it. Only root can. */
  public <T> T callTask(Callable<T> task) throws IOException {
    FutureTask<T> result =
        new FutureTask<>(
            () -> {
              applyToThread();
              return task.call();
            });
    Thread.ofPlatform().daemon().start(result);
    try {
      return Uninterruptibles.getUninterruptibly(result);
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
      throw new IOException(e.getCause());
    }
  }

  private void applyToThread() throws IOException {
    Long number = SETGROUPS_NUMBERS.get(System.getProperty("os.arch"));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ids = arena.allocateFrom(JAVA_INT, Ints.toArray(groupIds));
      if (number == null || LIBC.syscall(number, groupIds.size(), ids) != 0) {
        throw new IOException("setgroups failed for " + this);
      }
    }
    LIBC.setfsgid(gid);
    LIBC.setfsuid(uid);
    // These calls report no error, and return the previous id.
    if (LIBC.setfsgid(gid) != gid || LIBC.setfsuid(uid) != uid) {
      throw new IOException("setfsuid or setfsgid failed for " + this);
    }
  }
}
