package io.spatefs.fuse;

import static java.util.Objects.requireNonNull;

import io.spatefs.fuse.libfuse.FuseSession;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the kernel's cached sizes and pages coherent with other clients' changes. An invalidation
 * waits for locked pages and for writeback, so READ, WRITE and a truncation must not wait for one.
 * See journal/mount-page-cache.md.
 */
final class PageCache {
  private final MountState mount;
  private volatile @Nullable FuseSession session;

  /** What the kernel has cached of one inode. Its monitor serializes the notifications. */
  static final class State {
    /** A lower bound of the kernel's i_size. It changes under the inode's monitor. */
    private long kernelSize;

    private final AtomicLong changeCount = new AtomicLong();
    private volatile long invalidatedChangeCount;

    /** Records that cached pages may differ from the file. */
    void markStale() {
      changeCount.incrementAndGet();
    }

    /** Returns true until an invalidation that began after {@link #markStale} has completed. */
    boolean isStale() {
      return changeCount.get() != invalidatedChangeCount;
    }

    void setSize(long size) {
      kernelSize = size;
    }

    void raiseSize(long size) {
      kernelSize = Math.max(kernelSize, size);
    }

    void lowerSize(long size) {
      kernelSize = Math.min(kernelSize, size);
    }
  }

  PageCache(MountState mount) {
    this.mount = mount;
  }

  void attachSession(FuseSession mounted) {
    session = mounted;
  }

  FuseSession getSession() {
    return requireNonNull(session);
  }

  /** Writes back the dirty pages of shared mappings, and drops all pages. */
  void invalidatePages(Inode inode) {
    State state = inode.cacheState;
    synchronized (state) {
      long changeCount = state.changeCount.get();
      mount.mappedWrites.dropCopiesAfter(
          inode, () -> getSession().invalidatePages(inode.getId(), 0));
      state.invalidatedChangeCount = changeCount;
    }
  }

  /**
   * Makes the kernel adopt the inode's snapshot. No invalidation is pending afterwards, which would
   * make the kernel discard the size in a concurrent reply.
   */
  void applySnapshot(Inode inode) {
    synchronized (inode.cacheState) {
      updateSize(inode);
      if (inode.cacheState.isStale()) {
        invalidatePages(inode);
      }
    }
  }

  /**
   * Raises the kernel's size of a file that another client has extended. It must precede a reply
   * with that size: the kernel would expose the zero padding of the old last page before it drops
   * that page, and it discards a reply that overlaps a write or an invalidation.
   */
  void updateSize(Inode inode) {
    if (!detectGrowth(inode)) {
      return;
    }
    synchronized (inode.cacheState) {
      long size = inode.getStableSize();
      if (!detectGrowth(inode)) {
        return;
      }
      invalidatePages(inode);
      raiseKernelSize(inode, size);
    }
  }

  /** The notification locks a page that a READ may hold, so it runs without the inode's monitor. */
  private void raiseKernelSize(Inode inode, long size) {
    synchronized (inode) {
      if (size <= inode.cacheState.kernelSize || size > inode.getStableSize()) {
        return;
      }
    }
    getSession().raiseSize(inode.getId(), size);
    synchronized (inode) {
      inode.cacheState.raiseSize(Math.min(size, inode.getStableSize()));
    }
  }

  /** Returns whether a file with readers exceeds the kernel's size, and otherwise updates that. */
  private boolean detectGrowth(Inode inode) {
    State state = inode.cacheState;
    synchronized (inode) {
      long size = inode.getAttributes().getSize();
      if (!inode.isOpen() || size <= state.kernelSize) {
        state.setSize(size);
        return false;
      }
    }
    return mount.openFiles.findReader(inode) != null;
  }
}
