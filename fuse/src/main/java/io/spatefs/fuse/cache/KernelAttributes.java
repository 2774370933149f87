package io.spatefs.fuse.cache;

import io.spatefs.fuse.inode.Inode;
import io.spatefs.fuse.inode.InodeTable;
import io.spatefs.fuse.kernel.Kernel;
import java.util.function.LongSupplier;

/**
 * Ends the timeouts of attributes. Without a timeout it sends no invalidation, which could void a
 * reply with new permissions.
 */
public record KernelAttributes(Kernel kernel, InodeTable inodes, LongSupplier clockNanos) {
  /** Returns false if the kernel lacks the inode, which may be in an unapplied reply. */
  boolean tryRevokeGrants(Inode inode) {
    return inode.cacheState.attributeGrants.tryRevokeGrants(
        clockNanos.getAsLong(),
        () ->
            kernel.invalidateAttributes(inode.getId()) || inodes.findInode(inode.getId()) != inode);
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
