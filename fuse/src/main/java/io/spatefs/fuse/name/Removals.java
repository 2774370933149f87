package io.spatefs.fuse.name;

import com.google.common.collect.EvictingQueue;
import io.spatefs.fuse.inode.Inode;
import io.spatefs.fuse.kernel.TrackedReply;
import io.spatefs.protocol.HardLinks;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * The latest requests that remove a name. After each, the kernel decrements the file's link count.
 * If a reply has lowered it already, it can reach 0, with which link(2) fails.
 */
public final class Removals {
  private static final int MAX_REPLY_COUNT = 256;

  private final Queue<Removal> removals = EvictingQueue.create(MAX_REPLY_COUNT);

  private record Removal(TrackedReply reply, Set<Long> entryIds) {}

  /**
   * Must precede the removal. Returns {@code reply}.
   *
   * @param entryIds the entries that the kernel may have at the name, or none if that is unknown
   */
  synchronized TrackedReply addReply(TrackedReply reply, Set<Long> entryIds) {
    removals.add(new Removal(reply, entryIds));
    return reply;
  }

  /** Returns when a reply can report {@code linkCount}. */
  void awaitDecrements(Inode inode, long linkCount) {
    if (linkCount == 0 || linkCount == inode.cacheState.reportedLinkCount) {
      return;
    }
    if (linkCount < inode.cacheState.reportedLinkCount) {
      listReplies(inode).forEach(TrackedReply::awaitApplied);
    }
    synchronized (inode) {
      // An outdated count must not exempt the next reply from the wait for a later removal.
      if (linkCount > inode.cacheState.reportedLinkCount
          || (linkCount == HardLinks.getLinkCount(inode.getAttributes())
              && listReplies(inode).stream().allMatch(TrackedReply::isApplied))) {
        inode.cacheState.reportedLinkCount = linkCount;
      }
    }
  }

  private synchronized List<TrackedReply> listReplies(Inode inode) {
    return removals.stream()
        .filter(removal -> removal.entryIds.isEmpty() || removal.entryIds.contains(inode.getId()))
        .map(Removal::reply)
        .toList();
  }
}
