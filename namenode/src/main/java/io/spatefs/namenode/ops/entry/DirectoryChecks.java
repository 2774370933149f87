package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;

/** Checks of directories by the owners of their entries and of their children. */
public final class DirectoryChecks {
  private DirectoryChecks() {}

  /** Returns where the entry of the directory {@code path} is. The root's locator is empty. */
  public static EntryLocator locateDirectory(Transaction transaction, SpatePath path) {
    return path.isRoot()
        ? EntryLocator.getDefaultInstance()
        : new EntryLocation(transaction.resolveParent(Principal.SERVER, path), Name.ofEntry(path))
            .toLocator();
  }

  /**
   * Has the owners confirm each directory between the parents of {@code source} and {@code
   * destination}, so that stale copies cannot hide a cycle (L8). The source must be locked: of two
   * moves that would form a cycle, one then finds the other's lock or its result.
   */
  public static void confirmMove(Transaction transaction, SpatePath source, SpatePath destination) {
    List<PartitionRequest> requests = new ArrayList<>();
    addConfirmations(transaction, source, destination, requests);
    addConfirmations(transaction, destination, source, requests);
    if (transaction.getCalls().callAll(requests).stream()
        .anyMatch(reply -> reply.getStatus() != Status.OK)) {
      throw new OperationException(Status.UNAVAILABLE, "an ancestor was just moved or removed");
    }
  }

  /** Adds a request for each ancestor of {@code path} that is not one of {@code otherPath}. */
  private static void addConfirmations(
      Transaction transaction,
      SpatePath path,
      SpatePath otherPath,
      List<PartitionRequest> requests) {
    EntryPath.Builder locators = Departures.resolvePath(transaction, path);
    for (int depth = path.getDepth() - 1; !otherPath.startsWith(path.getPrefix(depth)); depth--) {
      long id = locators.getLocators(depth).getDirectoryId();
      requests.add(PeerClient.createConfirmation(locators.getLocators(depth - 1), id, 0).build());
    }
  }

  public static PartitionReply.Builder answerConfirmation(
      Transaction transaction, PartitionRequest request) {
    EntryRow entry = transaction.getEntry(request.getDirectory(), Name.decode(request.getName()));
    if (entry.getId() != request.getConfirmDirectory().getId()
        || (request.getConfirmDirectory().hasExpectedSplit()
            && request.getConfirmDirectory().getExpectedSplit() != Fragments.isSplit(entry))) {
      throw new OperationException(Status.ID_MISMATCH);
    }
    transaction.requireLatestEpoch();
    return PartitionReply.newBuilder().setStatus(Status.OK);
  }

  public static void requireEmpty(
      Transaction transaction, EntryLocation location, EntryRow directory) {
    // Concurrent removals would otherwise fail one at a time. This inspection may only refuse, and
    // its limit keeps the one under the lock from reusing its reply.
    PartitionReply unlocked =
        transaction
            .getCalls()
            .callIfContended(createInspection(Fragments.listFragments(directory).getLast(), 2));
    if (unlocked != null && unlocked.getEntryCount() > 0) {
      throw new OperationException(Status.NOT_EMPTY);
    }
    // An addition through a copy that outlives the inspection needs a confirmation (L8).
    transaction.getLocks().beginSubtreeLock(location.directory(), location.name());
    if (inspect(transaction, directory, 1).stream()
        .anyMatch(summary -> summary.getEntryCount() > 0)) {
      throw new OperationException(Status.NOT_EMPTY);
    }
  }

  /** Returns whether one page proves that {@code directory} may have {@code owner_removable}. */
  public static boolean hasOnlyRemovableChildren(
      Transaction transaction, EntryLocation location, EntryRow directory) {
    transaction.getLocks().lockSubtree(location.directory(), location.name());
    return inspect(transaction, directory, Page.MAX_ENTRY_COUNT).stream()
        .allMatch(summary -> areRemovable(directory, summary.getPage()));
  }

  private static boolean areRemovable(EntryRow directory, ListingPage subdirectories) {
    return !subdirectories.getHasMore()
        && subdirectories.getAttributesList().stream()
            .allMatch(
                child ->
                    RemovableSubtrees.isRemovableBy(
                        directory.getOwner(), Messages.parse(EntryRow.parser(), child)));
  }

  /** Returns a summary for each fragment of {@code directory}. */
  private static List<PartitionReply> inspect(
      Transaction transaction, EntryRow directory, int limit) {
    return transaction
        .getCalls()
        .callAll(
            Fragments.listFragments(directory).stream()
                .map(fragment -> createInspection(fragment, limit))
                .toList());
  }

  private static PartitionRequest createInspection(EntryRow fragment, int limit) {
    return PeerClient.createRequest(fragment, Name.MIN)
        .setInspectDirectory(true)
        .setLimit(limit)
        .build();
  }
}
