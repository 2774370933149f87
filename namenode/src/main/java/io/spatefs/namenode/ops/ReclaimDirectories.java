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
 * Removes children of unreachable directories, and after the last child of one its other rows.
 * Links to inodes of other partitions stay, and are returned for {@link ReclaimLinks}.
 */
public record ReclaimDirectories(List<EntryRow> directories)
    implements Operation<PartitionReply.Builder> {
  /** A run starts no further directory after this many entries, which take about a millisecond. */
  private static final int MAX_ENTRY_COUNT = 128;

  private static final int MIN_PAGE_LIMIT = 32;

  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    int pageLimit = Math.max(MIN_PAGE_LIMIT, MAX_ENTRY_COUNT / directories.size());
    List<Page> pages = new ArrayList<>();
    transaction.forEachInParallel(
        directories, directory -> pages.add(transaction.readPage(directory, Name.MIN, pageLimit)));
    PartitionReply.Builder reply = PartitionReply.newBuilder().setStatus(Status.OK);
    List<EntryRow> localLinks = new ArrayList<>();
    int remainingCount = MAX_ENTRY_COUNT;
    for (int index = 0; index < pages.size(); index++) {
      if (remainingCount <= 0) {
        reply.getReclamationBuilder().addLinksBuilder().setHasMore(true);
        continue;
      }
      Page page = pages.get(index);
      remainingCount -= page.entries().size();
      InlineReclamation subtrees = new InlineReclamation(transaction, Math.max(0, remainingCount));
      reply
          .getReclamationBuilder()
          .addLinks(removePage(transaction, directories.get(index), page, subtrees, localLinks));
      remainingCount -= subtrees.getRemovedCount();
    }
    if (!localLinks.isEmpty()) {
      Inodes.unlinkUnreachable(transaction, localLinks);
    }
    return reply;
  }

  /** Returns the links that stay, and adds the removed ones to {@code localLinks}. */
  private static ListingPage removePage(
      Transaction transaction,
      EntryRow directory,
      Page page,
      InlineReclamation subtrees,
      List<EntryRow> localLinks) {
    WriteSet writes = transaction.getWrites();
    ListingPage.Builder remoteLinks = ListingPage.newBuilder();
    for (CachedEntry cached : page.entries()) {
      EntryRow entry = cached.getAttributes();
      if (HardLinks.isLink(entry)) {
        if (entry.getInodePartition() != transaction.getPartitionIndex()) {
          remoteLinks.addNames(cached.getName().encode()).addAttributes(cached.getEncoded());
          continue;
        }
        localLinks.add(entry);
      }
      writes.removeUnreachableEntry(directory, cached.getName());
      subtrees.disposeEntry(entry);
    }
    boolean hasMore = page.hasMore() || remoteLinks.getNamesCount() > 0;
    if (!hasMore) {
      writes.dropDirectory(directory.getId());
      if (directory.getFragment()) {
        writes.writeRow(RecordKeys.encodeBaseFilterKey(directory.getId()), ByteString.EMPTY);
      }
    }
    return remoteLinks.setHasMore(hasMore).build();
  }
}
