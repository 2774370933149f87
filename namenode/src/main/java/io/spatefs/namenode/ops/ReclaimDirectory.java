package io.spatefs.namenode.ops;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;

/**
 * Removes up to {@code limit} children of an unreachable directory, and after the last one its
 * rest.
 */
public record ReclaimDirectory(Attributes directory, int limit)
    implements Operation<PartitionReply.Builder> {
  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    Page page = transaction.readPage(directory, Name.MIN, limit);
    WriteSet writes = transaction.getWrites();
    for (CachedEntry entry : page.entries()) {
      writes.removeUnreachableEntry(directory, entry.getName());
      Disposal.disposeEntry(writes, entry.getAttributes());
    }
    if (!page.hasMore()) {
      writes.dropDirectory(directory.getId());
    }
    return PartitionReply.newBuilder()
        .setEntryCount(page.entries().size())
        .setPage(ListingPage.newBuilder().setHasMore(page.hasMore()));
  }
}
