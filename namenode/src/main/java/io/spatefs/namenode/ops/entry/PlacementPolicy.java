package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryRowOrBuilder;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Placement;
import io.spatefs.protocol.wire.RouteHint;
import java.util.List;

/**
 * Chooses the partition of a new directory's children. The directories that one session creates
 * below each other form a group in one partition, until the group's budget is spent. Any other
 * directory starts a group at the hash of its path. See journal/affinity.md.
 */
public final class PlacementPolicy {
  /** The n-th subdirectory gets its parent's budget divided by 2^n. */
  private static final int GROUP_BUDGET = 64;

  private PlacementPolicy() {}

  /**
   * Places {@code entry}, which {@code request} creates at {@code path}, and predicts its links.
   */
  public static void placeDirectory(
      Transaction transaction,
      EntryRow parent,
      SpatePath path,
      ClientRequest request,
      EntryRow.Builder entry) {
    int creatorHash = Long.hashCode(request.getSessionId()) & 0xFFFF;
    int budget = 0;
    if (parent.getFragment()) {
      // The hash of the name has already spread the subdirectories.
      budget = GROUP_BUDGET;
    } else if (parent.getPlacement().getCreatorHash() == creatorHash
        && !request.getMkdir().getStartGroup()) {
      int shift =
          Math.min(transaction.getHints().getAddedSubdirectoryCount(parent) + 1, Integer.SIZE - 1);
      budget = parent.getPlacement().getBudget() >> shift;
    }
    Placement.Builder placement = Placement.newBuilder().setCreatorHash(creatorHash);
    // Setting the flag at the first link would take a commit and an invalidation in each partition.
    if (transaction.getHints().expectsLinks(parent)
        || (budget > 0 && parent.getPlacement().getExpectsLinks())) {
      entry.setMayHaveLinks(true);
      placement.setExpectsLinks(true);
    }
    if (budget > 0) {
      entry
          .setChildPartition(transaction.getPartitionIndex())
          .setPlacement(placement.setBudget(budget).setInherited(true));
    } else {
      transaction.getHints().recordGroup(parent);
      entry
          .setChildPartition(hashDirectory(transaction, path, entry))
          .setPlacement(placement.setBudget(GROUP_BUDGET));
    }
  }

  /** Returns the child partition that {@code directory} has if it starts a group. */
  static int hashDirectory(Transaction transaction, SpatePath path, EntryRowOrBuilder directory) {
    return Partitioning.hashChecksum(
        computeChecksum(transaction, path, directory), transaction.getPartitionCount());
  }

  /**
   * Returns {@code entry} as a rename from {@code source} stores it. A directory keeps its
   * checksum, so that one hint predicts the partitions of its old and its new descendants.
   */
  public static EntryRow.Builder keepChecksum(
      Transaction transaction, SpatePath source, EntryRow entry) {
    EntryRow.Builder renamed = entry.toBuilder();
    if (entry.getType() == EntryType.DIRECTORY) {
      renamed.getPlacementBuilder().setPathChecksum(computeChecksum(transaction, source, entry));
    }
    return renamed;
  }

  /** Describes the placement of {@code directory}, which this run has resolved at {@code path}. */
  static RouteHint.Builder createHint(
      Transaction transaction, SpatePath path, EntryRowOrBuilder directory) {
    List<EntryRow> ancestors = transaction.resolveAncestors(path);
    int groupDepth = path.getDepth();
    while (groupDepth > 1
        && !Fragments.isSplit(ancestors.get(groupDepth - 1))
        && ancestors.get(groupDepth - 1).getChildPartition() == directory.getChildPartition()) {
      groupDepth--;
    }
    RouteHint.Builder hint =
        RouteHint.newBuilder()
            .addAllFragmentPartitions(directory.getFragmentPartitionsList())
            .setDepth(path.getDepth())
            .setGroupDepth(groupDepth);
    if (groupDepth > 0) {
      hint.addAllParentFragmentPartitions(
          ancestors.get(groupDepth - 1).getFragmentPartitionsList());
    }
    for (int depth = path.getDepth(); depth > 0; depth--) {
      Placement placement =
          (depth == path.getDepth() ? directory : ancestors.get(depth)).getPlacement();
      if (placement.hasPathChecksum()) {
        return hint.setRenamedDepth(depth).setPathChecksum(placement.getPathChecksum());
      }
    }
    return hint;
  }

  private static int computeChecksum(
      Transaction transaction, SpatePath path, EntryRowOrBuilder directory) {
    RouteHint.Builder hint = createHint(transaction, path, directory);
    return path.continueChecksum(hint.getRenamedDepth(), hint.getPathChecksum());
  }
}
