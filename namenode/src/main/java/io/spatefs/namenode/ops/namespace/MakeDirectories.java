package io.spatefs.namenode.ops.namespace;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.DirectoryChecks;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.PlacementPolicy;
import io.spatefs.namenode.ops.subtree.SubtreeGuard;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;

/**
 * One commit of {@code mkdir -p}, in the partition of the first missing name. It creates that
 * directory and, if it inherits the partition, the ones below it.
 */
public final class MakeDirectories extends ClientOperation {
  /** As in POSIX, the owner can always create the next directory in an ancestor. */
  private static final int ANCESTOR_MODE_BITS = 0300;

  /** Bounds the size of a commit. */
  private static final int MAX_LEVEL_COUNT = 32;

  private final Create leafCreation;

  public MakeDirectories(ClientRequest request, Principal principal, Create leafCreation) {
    super(request, principal);
    this.leafCreation = leafCreation;
    Arguments.require(
        request.getExpectedParentId() == 0, "a recursive mkdir cannot have expected_parent_id");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    int firstDepth = findMissingAncestor(transaction);
    if (firstDepth == 0) {
      return leafCreation.run(transaction);
    }
    SpatePath firstPath = path.getPrefix(firstDepth);
    EntryLocation location = resolveLocation(transaction, firstPath, 0);
    EntryRow parent = location.directory();
    requirePartition(transaction, parent, firstDepth - 1);
    leafCreation.requireCreatable(parent, null);
    transaction.confirmDirectory(
        parent, () -> DirectoryChecks.locateDirectory(transaction, firstPath.getParent()));

    EntryRow.Builder first = createLevel(transaction, parent, firstDepth);
    PlacementPolicy.placeDirectory(transaction, parent, firstPath, request, first);
    // An announcement to a recursive delete describes one new entry (D2).
    int lastDepth =
        first.getPlacement().getInherited() && !transaction.hasPassedWatch()
            ? Math.min(path.getDepth(), firstDepth + MAX_LEVEL_COUNT - 1)
            : firstDepth;
    // The levels have one owner, and none has fewer mode bits than the last (D1).
    first.setOwnerRemovable(
        RemovableSubtrees.isEligible(
            lastDepth == path.getDepth() ? first.clone().setMode(leafCreation.getMode()) : first));
    SubtreeGuard.prepareCreation(transaction, firstPath, parent, first);

    EntryRow entry = first.build();
    transaction.getHints().recordPath(parent, firstPath.getParent());
    if (!first.getPlacement().getInherited()) {
      // The next request runs there. Its fetches then overlap with this commit.
      transaction.getHints().prefetchPath(entry, firstPath);
    }
    for (int depth = firstDepth; ; depth++) {
      if (depth <= 2) {
        leafCreation.requireUnreservedPath(location.directory(), path.getPrefix(depth));
      }
      ByteString encoded =
          depth == firstDepth
              ? location.addEntry(transaction.getWrites(), entry)
              : location.addFirstEntry(transaction.getWrites(), entry);
      if (depth == lastDepth) {
        return createReply(encoded).setMissingDepth(depth == path.getDepth() ? 0 : depth + 1);
      }
      location = new EntryLocation(entry, new Name(path.getNameBytes(depth)));
      entry =
          createLevel(transaction, entry, depth + 1)
              .setChildPartition(entry.getChildPartition())
              .setPlacement(entry.getPlacement())
              .setMayHaveLinks(entry.getMayHaveLinks())
              .setOwnerRemovable(entry.getOwnerRemovable())
              .build();
    }
  }

  /** Returns the depth of the first missing ancestor, or 0 if the parent exists. */
  private int findMissingAncestor(Transaction transaction) {
    try {
      transaction.resolveParent(principal, path);
      return 0;
    } catch (OperationException e) {
      int missingDepth = e.toReply().getMissingDepth();
      if (Integer.compareUnsigned(missingDepth, request.getMkdir().getRequiredDepth()) <= 0) {
        throw e;
      }
      return missingDepth;
    }
  }

  private EntryRow.Builder createLevel(Transaction transaction, EntryRow parent, int depth) {
    return leafCreation.createAttributes(
        transaction, parent, depth == path.getDepth() ? 0 : ANCESTOR_MODE_BITS);
  }
}
