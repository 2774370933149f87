package io.spatefs.fuse;

import java.util.ArrayList;
import java.util.List;

/**
 * The one name that the kernel keeps for a directory. A lookup below another parent moves it, but
 * fails with {@code ESTALE} while any rename holds the mount's rename lock. The kernel repeats the
 * call once. A reply with an extra node id then creates a second inode, which needs no move.
 */
final class KernelAlias {
  /** The threads that have looked up the new name during an unconfirmed move. */
  private final List<Integer> threadIds = new ArrayList<>(0);

  private final List<Long> extraNodeIds = new ArrayList<>(0);

  /** The node id that lookups return once {@link #extraNodeIds} is not empty. */
  private long currentNodeId;

  private long parentNodeId;
  private boolean moving;

  /** Returns whether {@code nodeId} is not an entry's id. */
  static boolean isExtraNodeId(long nodeId) {
    return nodeId < 0;
  }

  synchronized long getNodeId(long entryId) {
    return extraNodeIds.isEmpty() ? entryId : currentNodeId;
  }

  synchronized List<Long> listExtraNodeIds() {
    return List.copyOf(extraNodeIds);
  }

  /**
   * Invalidations name only the entry's id, so the kernel may cache nothing of such a directory.
   */
  synchronized boolean hasExtraNodeIds() {
    return !extraNodeIds.isEmpty();
  }

  synchronized boolean isMoving() {
    return moving;
  }

  /** Records a reply that has the directory below {@code newParentNodeId}. */
  synchronized void recordParent(long newParentNodeId) {
    moving |= parentNodeId != 0 && parentNodeId != newParentNodeId;
    parentNodeId = newParentNodeId;
  }

  /** A request on the directory by a thread that has looked it up shows that it was moved. */
  synchronized void recordUse(int threadId) {
    if (threadIds.contains(threadId)) {
      confirmMove();
    }
  }

  synchronized void confirmMove() {
    moving = false;
    threadIds.clear();
  }

  /** Returns whether the reply needs an extra node id, because the call cannot afford a failure. */
  synchronized boolean recordLookup(int threadId, boolean avoidMove) {
    boolean repeated = threadIds.contains(threadId);
    if (moving && !repeated) {
      threadIds.add(threadId);
    }
    return repeated || (moving && (avoidMove || isExtraNodeId(parentNodeId)));
  }

  synchronized void addNodeId(long nodeId) {
    extraNodeIds.add(nodeId);
    selectNodeId(nodeId);
  }

  /** Makes lookups return {@code nodeId}, whose inode needs no move. */
  synchronized void selectNodeId(long nodeId) {
    currentNodeId = nodeId;
    confirmMove();
  }
}
