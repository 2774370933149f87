package io.spatefs.fuse;

import io.spatefs.fuse.libfuse.FuseSession;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Waits until the kernel's lock of an inode is free. The invalidation of an entry takes the lock of
 * the parent, and most kernels do so before they find that the parent is not a directory.
 */
record LockBarrier(FuseSession session, Inode inode) {
  private static final long TEST_TIMEOUT_MILLIS = 100;

  /** No entry has this name. */
  private static final String NAME = "/";

  /** Whether this kernel locks a file. Null until a request has tested it. */
  private static volatile @Nullable Boolean filesSupported;

  /** Tests the kernel once. The caller of an unanswered request must hold the lock of the file. */
  void detectSupport() {
    if (filesSupported == null) {
      filesSupported =
          session
              .invalidateEntry(inode.getId(), NAME)
              .thenApply(_ -> false)
              .completeOnTimeout(true, TEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .join();
    }
  }

  boolean isSupported() {
    return inode.isDirectory() || Boolean.TRUE.equals(filesSupported);
  }

  /** The result completes after the lock's holder has released it, or never if unsupported. */
  CompletableFuture<Void> start() {
    return isSupported() ? session.invalidateEntry(inode.getId(), NAME) : new CompletableFuture<>();
  }
}
