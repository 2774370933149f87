package io.spatefs.namenode.ops;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;

/** Checks of a directory's children, which no one changes until the transaction ends. */
final class DirectoryChecks {
  private DirectoryChecks() {}

  static void requireEmpty(Transaction transaction, EntryLocation location, EntryRow directory) {
    if (inspect(transaction, location, directory, 1).getEntryCount() > 0) {
      throw new OperationException(Status.NOT_EMPTY);
    }
  }

  /** Returns whether one page proves that {@code directory} may have {@code owner_removable}. */
  static boolean hasOnlyRemovableChildren(
      Transaction transaction, EntryLocation location, EntryRow directory) {
    ListingPage subdirectories =
        inspect(transaction, location, directory, Page.MAX_ENTRY_COUNT).getPage();
    return !subdirectories.getHasMore()
        && subdirectories.getAttributesList().stream()
            .allMatch(
                child ->
                    RemovableSubtrees.isRemovableBy(
                        directory.getOwner(), Messages.parse(EntryRow.parser(), child)));
  }

  private static PartitionReply inspect(
      Transaction transaction, EntryLocation location, EntryRow directory, int limit) {
    transaction.lockSubtree(location.directory(), location.name());
    return transaction.call(
        PeerClient.createRequest(directory, Name.MIN)
            .setInspectDirectory(true)
            .setLimit(limit)
            .build());
  }
}
