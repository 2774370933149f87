package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;

/**
 * Removes up to {@code limit} children of an unreachable directory, and after the last one its
 * rest. Links to inodes of other partitions stay, and are returned for {@link ReclaimLinks}.
 */
public record ReclaimDirectory(EntryRow directory, int limit)
    implements Operation<PartitionReply.Builder> {
  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    Page page = transaction.readPage(directory, Name.MIN, limit);
    WriteSet writes = transaction.getWrites();
    InlineReclamation subtrees =
        new InlineReclamation(transaction, limit - page.entries().size(), directory.getId());
    List<EntryRow> links = new ArrayList<>();
    ListingPage.Builder remoteLinks = ListingPage.newBuilder();
    transaction.forEachInParallel(
        page.entries().stream().filter(cached -> isLocalLink(transaction, cached)).toList(),
        link -> Inodes.readFile(transaction, link.getEncoded()));
    int entryCount = 0;
    boolean hasRoom = true;
    while (hasRoom && entryCount < page.entries().size()) {
      CachedEntry cached = page.entries().get(entryCount++);
      EntryRow entry = cached.getAttributes();
      if (isLocalLink(transaction, cached)) {
        links.add(entry);
      } else if (HardLinks.isLink(entry)) {
        remoteLinks.addNames(cached.getName().encode()).addAttributes(cached.getEncoded());
        continue;
      }
      writes.removeUnreachableEntry(directory, cached.getName());
      subtrees.disposeEntry(entry);
      hasRoom = subtrees.addRemovedBytes(Inodes.readFile(transaction, entry).getSerializedSize());
    }
    if (!links.isEmpty()) {
      Inodes.unlinkUnreachable(transaction, links);
    }
    boolean hasMore =
        page.hasMore() || entryCount < page.entries().size() || remoteLinks.getNamesCount() > 0;
    if (!hasMore) {
      writes.dropDirectory(directory.getId());
      if (directory.getFragment()) {
        writes.writeRow(RecordKeys.encodeBaseFilterKey(directory.getId()), ByteString.EMPTY);
      }
    }
    return PartitionReply.newBuilder()
        .setStatus(Status.OK)
        .setEntryCount(entryCount + subtrees.getRemovedCount())
        .setPage(remoteLinks.setHasMore(hasMore));
  }

  private static boolean isLocalLink(Transaction transaction, CachedEntry entry) {
    return HardLinks.isLink(entry.getEncoded())
        && entry.getAttributes().getInodePartition() == transaction.getPartitionIndex();
  }
}
