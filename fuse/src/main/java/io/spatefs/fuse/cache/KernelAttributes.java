package io.spatefs.fuse.cache;

import io.spatefs.fuse.inode.Inode;
import io.spatefs.fuse.inode.InodeTable;
import io.spatefs.fuse.kernel.Kernel;

/**
 * Ends the timeouts of attributes. Without a timeout it sends no invalidation, which could void a
 * reply with new permissions.
 */
public record KernelAttributes(Kernel kernel, InodeTable inodes) {
  /** Returns false if the kernel lacks the inode, which may be in an unapplied reply. */
  boolean tryRevokeGrants(Inode inode) {
    long grantCount = inode.cacheState.attributeGrantCount.get();
    if (inode.cacheState.revokedGrantCount.get() == grantCount
        || kernel.invalidateAttributes(inode.getId())
        || inodes.findInode(inode.getId()) != inode) {
      inode.cacheState.revokedGrantCount.accumulateAndGet(grantCount, Math::max);
      return true;
    }
    return false;
  }

  /** Makes the next path walk through the directory {@code nodeId} request its attributes. */
  public void revokeDirectoryGrants(long nodeId) {
    Inode directory = inodes.findInode(nodeId);
    if (directory == null) {
      kernel.invalidateAttributes(nodeId);
    } else {
      tryRevokeGrants(directory);
    }
  }
}
