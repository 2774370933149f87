package io.spatefs.namenode.ops.subtree;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryRowOrBuilder;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.SubtreeChange;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * What a write owes to recursive deletes of its ancestors. It first corrects the flags that it
 * would make untrue (D1, H5), and announces itself to the checks that are running (D2).
 */
public final class SubtreeGuard {
  private SubtreeGuard() {}

  /** Returns once a new {@code entry} may be put at {@code path}, in {@code parent}. */
  public static void prepareCreation(
      Transaction transaction, SpatePath path, EntryRow parent, EntryRowOrBuilder entry) {
    prepare(transaction, path, parent, entry, _ -> SubtreeChange.Kind.CREATE);
  }

  /** Returns once the entry at {@code path} may get the mode, owner and group of {@code entry}. */
  public static void prepareUpdate(
      Transaction transaction, SpatePath path, EntryRow parent, EntryRowOrBuilder entry) {
    prepare(transaction, path, parent, entry, _ -> SubtreeChange.Kind.SET_ATTRIBUTES);
  }

  /** Returns once {@code entry} may move from {@code source} to {@code path}. */
  public static void prepareMove(
      Transaction transaction,
      SpatePath source,
      SpatePath path,
      EntryRow parent,
      EntryRowOrBuilder entry) {
    prepare(
        transaction,
        path,
        parent,
        entry,
        depth ->
            source.startsWith(path.getPrefix(depth))
                ? SubtreeChange.Kind.MOVE_WITHIN
                : SubtreeChange.Kind.MOVE_INTO);
  }

  private static void prepare(
      Transaction transaction,
      SpatePath path,
      EntryRow parent,
      EntryRowOrBuilder entry,
      IntFunction<SubtreeChange.Kind> kindByTopDepth) {
    boolean breaksFlag =
        parent.getOwnerRemovable()
            && !RemovableSubtrees.isCompatibleChild(parent.getOwner(), entry);
    boolean needsLinkFlag =
        (HardLinks.isLink(entry)
                || entry.getMayHaveLinks()
                || (HardLinks.hasUnknownLinks(entry) && !HardLinks.hasUnknownLinks(parent)))
            && path.getDepth() > 1
            && !parent.getMayHaveLinks();
    if (path.isRoot()
        || !(breaksFlag
            || needsLinkFlag
            || entry.getWatchId() != 0
            || transaction.hasPassedWatch())) {
      return;
    }
    List<EntryRow> entries = transaction.resolveAncestors(path);
    entries.add(selectCheckedFields(entry).setWatchId(entry.getWatchId()).build());
    if (breaksFlag) {
      throw changeHighestFlag(
          transaction,
          path,
          entries,
          EntryRow::getOwnerRemovable,
          depth ->
              PartitionRequest.newBuilder().setClearRemovableFlag(path.getPrefix(depth).encode()));
    }
    if (needsLinkFlag) {
      throw changeHighestFlag(
          transaction,
          path,
          entries,
          ancestor -> !ancestor.getMayHaveLinks(),
          _ -> PartitionRequest.newBuilder().setSetLinkFlags(path.encode()));
    }
    for (int depth = 1; depth < entries.size(); depth++) {
      if (entries.get(depth).getWatchId() != 0) {
        announce(transaction, path, entries, depth, kindByTopDepth.apply(depth));
      }
    }
  }

  /**
   * Sends the request for its depth to the owner of the highest ancestor that {@code needsChange}.
   */
  private static RuntimeException changeHighestFlag(
      Transaction transaction,
      SpatePath path,
      List<EntryRow> entries,
      Predicate<EntryRow> needsChange,
      IntFunction<PartitionRequest.Builder> requestByDepth) {
    int depth = 1;
    while (!needsChange.test(entries.get(depth))) {
      depth++;
    }
    PartitionRequest request =
        requestByDepth
            .apply(depth)
            .setPartition(
                Fragments.selectPartition(entries.get(depth - 1), path.getNameBytes(depth - 1)))
            .build();
    transaction.getCalls().callWithoutLocks(request);
    // The flag is unchanged, so the path changed meanwhile.
    return transaction.getCalls().repeatCall(request);
  }

  private static void announce(
      Transaction transaction,
      SpatePath path,
      List<EntryRow> entries,
      int topDepth,
      SubtreeChange.Kind kind) {
    SubtreeChange.Builder change = SubtreeChange.newBuilder().setKind(kind);
    for (int depth = topDepth; depth < entries.size(); depth++) {
      change.addEntries(selectCheckedFields(entries.get(depth)));
      if (depth > topDepth) {
        change.addNames(ByteString.copyFrom(path.getNameBytes(depth - 1)));
      }
    }
    if (kind == SubtreeChange.Kind.CREATE) {
      // The time differs from run to run, and an equal request must find the earlier reply.
      change.getEntriesBuilder(change.getEntriesCount() - 1).clearCreationTimeMicros();
    }
    PartitionRequest request =
        PeerClient.createRequest(
                new EntryLocation(
                        entries.get(topDepth - 1), new Name(path.getNameBytes(topDepth - 1)))
                    .toLocator())
            .setAnnounceChange(change)
            .build();
    if (transaction.getCalls().callWithoutLocks(request).getWatchId()
        != entries.get(topDepth).getWatchId()) {
      throw transaction.getCalls().repeatCall(request);
    }
  }

  private static EntryRow.Builder selectCheckedFields(EntryRowOrBuilder entry) {
    return EntryRow.newBuilder()
        .setId(entry.getId())
        .setType(entry.getType())
        .setMode(entry.getMode())
        .setOwner(entry.getOwner())
        .setGroup(entry.getGroup())
        .setChildPartition(entry.getChildPartition())
        .addAllFragmentPartitions(entry.getFragmentPartitionsList())
        .setCreationTimeMicros(entry.getCreationTimeMicros())
        .setOwnerRemovable(entry.getOwnerRemovable());
  }
}
