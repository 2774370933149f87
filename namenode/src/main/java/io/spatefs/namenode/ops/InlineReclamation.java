package io.spatefs.namenode.ops;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import org.jspecify.annotations.Nullable;

/**
 * Removes the descendants of unlinked directories in the same run, as far as they are cached in its
 * partition. That saves a reclamation record and two commits per directory.
 */
final class InlineReclamation {
  private final Transaction transaction;
  private final int limit;
  private int removedCount;

  /** Removes at most {@code limit} descendants in all. */
  InlineReclamation(Transaction transaction, int limit) {
    this.transaction = transaction;
    this.limit = limit;
  }

  int getRemovedCount() {
    return removedCount;
  }

  /** Like {@link Disposal#disposeEntry(Transaction, EntryRow)}, which gets what has to remain. */
  void disposeEntry(EntryRow unlinked) {
    Page children = findLocalChildren(unlinked);
    if (children == null) {
      Disposal.disposeEntry(transaction, unlinked);
      return;
    }
    WriteSet writes = transaction.getWrites();
    removedCount += children.entries().size();
    for (CachedEntry child : children.entries()) {
      writes.removeUnreachableEntry(unlinked, child.getName());
      disposeEntry(child.getAttributes());
    }
    Departures.recordDeletion(writes, unlinked, transaction.getTimeMicros());
    writes.dropDirectory(unlinked.getId());
  }

  private @Nullable Page findLocalChildren(EntryRow entry) {
    if (entry.getType() != EntryType.DIRECTORY
        || entry.getChildPartition() != transaction.getPartitionIndex()
        || Fragments.isSplit(entry)
        || removedCount == limit) {
      return null;
    }
    Page children = transaction.findReclaimableChildren(entry, limit - removedCount);
    // A link's inode may be elsewhere, or have copies to invalidate.
    return children == null
            || children.entries().stream().anyMatch(child -> HardLinks.isLink(child.getEncoded()))
        ? null
        : children;
  }
}
