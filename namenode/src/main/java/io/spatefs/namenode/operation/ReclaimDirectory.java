package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;

/**
 * Removes one page of the children of an unreachable directory. No path leads to their shared
 * copies and ids are never reused, so nothing is invalidated.
 */
final class ReclaimDirectory extends PeerTask {
  private boolean hasMore;

  ReclaimDirectory(Call call) {
    super(call);
  }

  @Override
  boolean isDeferrable() {
    return !hasMore;
  }

  @Override
  PartitionReply.Builder execute() {
    Attributes directory = request.getDirectory();
    Reclaimer reclaimer = driver.records.getReclaimer();
    Page page = driver.reader.readPage(this, directory, Name.MIN, reclaimer.getPageLimit());
    reclaimer.recordRemovals(page.entries().size());
    for (CachedEntry entry : page.entries()) {
      driver.writer.remove(this, directory, entry.getName());
      driver.writer.dispose(getPartition(), entry.getAttributes());
      getPartition()
          .getSharers()
          .removeUnreachable(new EntryKey(directory.getId(), entry.getName()));
    }
    hasMore = page.hasMore();
    if (!hasMore) {
      OwnedPartition partition = getPartition();
      long sequence = partition.getLog().appendChildChangeRemoval(directory.getId());
      requireDurable(sequence);
      partition
          .getLog()
          .awaitDurable(sequence, _ -> partition.getCache().dropReclaimed(directory.getId()));
    }
    return PartitionReply.newBuilder().setPage(ListingPage.newBuilder().setHasMore(hasMore));
  }
}
