package io.spatefs.fuse.libfuse;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Aborts the FUSE connection after this process was killed. A notification can wait uninterruptibly
 * for a lock whose holder waits for a reply. Its thread would then keep the device open forever.
 */
public final class AbortWatchdog {
  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  interface LibC {
    int gettid();
  }

  private AbortWatchdog() {}

  /** Watches the current thread from a child process. Does nothing without the fusectl mount. */
  public static void start(long connectionId) throws IOException {
    Path abortFile = Path.of("/sys/fs/fuse/connections/" + connectionId + "/abort");
    if (Files.isWritable(abortFile)) {
      new ProcessBuilder("sh", "-c", "tail --pid=" + LIBC.gettid() + " -f /dev/null && echo 1")
          .directory(new File("/"))
          .redirectOutput(abortFile.toFile())
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start();
    }
  }
}
