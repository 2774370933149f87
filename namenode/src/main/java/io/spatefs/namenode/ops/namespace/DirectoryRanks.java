package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.RankReduction;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps ranked directories in a topological order, so that no move of one forms a cycle (L9). A
 * rank only decreases, so a stale copy of a parent's is an upper bound. See
 * journal/directory-ranks.md.
 */
public final class DirectoryRanks {
  private static final long UNRANKED = 0;

  /** Gives the directory at {@code location} the lower {@code rank}. */
  private record Reduction(EntryLocation location, long rank) {
    void bufferWrite(Transaction transaction) {
      location.putEntry(
          transaction.getWrites(),
          location.getEntry(transaction).toBuilder().setTopologicalRank(rank).build());
    }
  }

  private DirectoryRanks() {}

  static boolean isRanked(EntryRow directory) {
    return directory.getTopologicalRank() != UNRANKED;
  }

  /** Ranks follow the time, because most moves put a directory into an older one. */
  public static long computeInitialRank(EntryRow parent, long nowMicros) {
    return Math.max(nowMicros, parent.getTopologicalRank() + 1);
  }

  /** Returns once {@code directory} may move to {@code target}, whose path is {@code path}. */
  static void prepareMove(
      Transaction transaction,
      EntryLocation source,
      EntryRow directory,
      EntryLocation target,
      SpatePath path) {
    long movedRank = directory.getTopologicalRank();
    if (!isRanked(target.directory()) || target.directory().getTopologicalRank() < movedRank) {
      return;
    }
    List<Reduction> reductions = planReductions(transaction, path, movedRank);
    // A peer's confirmation of an ancestor would wait for the lock of its buffered write.
    if (isRanked(directory)
        && target.isLocal(transaction)
        && reductions.stream().allMatch(reduction -> reduction.location.isLocal(transaction))) {
      reductions.forEach(reduction -> reduction.bufferWrite(transaction));
      return;
    }
    // Wound-wait on this lock decides between two moves that would reduce each other's rank.
    transaction.getSteps().awaitStepCapacity(target.directory().getChildPartition());
    transaction.getLocks().lockEntry(source.directory(), source.name());
    PartitionRequest request =
        PeerClient.createRequest(reductions.getFirst().location.toLocator())
            .setReduceRanks(
                RankReduction.newBuilder().setPath(path.encode()).setMovedRank(movedRank))
            .build();
    transaction.getCalls().call(request);
    // The same reduction is still due, so the path changed meanwhile.
    throw transaction.getCalls().repeatCall(request);
  }

  /** Stops at the first entry of another partition: a rank may not fall below its parent's. */
  public static PartitionReply.Builder reduceLocalRanks(
      Transaction transaction, RankReduction request) {
    planReductions(transaction, SpatePath.decode(request.getPath()), request.getMovedRank())
        .stream()
        .takeWhile(reduction -> reduction.location.isLocal(transaction))
        .forEach(reduction -> reduction.bufferWrite(transaction));
    return PartitionReply.newBuilder().setStatus(Status.OK);
  }

  /**
   * Returns, from the top down, what puts the ancestors of {@code path} before {@code movedRank}.
   * The new ranks divide the available range evenly, so a directory needs few reductions in all.
   */
  private static List<Reduction> planReductions(
      Transaction transaction, SpatePath path, long movedRank) {
    List<EntryRow> ancestors = transaction.resolveAncestors(path);
    int movedDepth = ancestors.size();
    int keptDepth = movedDepth;
    long keptRank;
    long rankStep;
    do {
      keptRank = ancestors.get(--keptDepth).getTopologicalRank();
      rankStep = (movedRank - keptRank) / (movedDepth - keptDepth);
    } while (rankStep <= 0 && keptRank != UNRANKED);
    List<Reduction> reductions = new ArrayList<>();
    for (int depth = keptDepth + 1; depth < movedDepth; depth++) {
      reductions.add(
          new Reduction(
              new EntryLocation(ancestors.get(depth - 1), new Name(path.getNameBytes(depth - 1))),
              keptRank + rankStep * (depth - keptDepth)));
    }
    return reductions;
  }
}
