package io.spatefs.namenode.txn;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.removal.Obstacle;
import io.spatefs.namenode.removal.RemovalCheck;
import io.spatefs.namenode.removal.RemovalRules;
import io.spatefs.namenode.removal.SubtreeWatches;
import io.spatefs.namenode.removal.WatchedSubtree;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One recursive delete's use of the {@link RemovalCheck} that it shares with others. */
final class SubtreePermission {
  private final SubtreeWatches watches;
  private final OwnerTransaction transaction;
  private @Nullable Proof proof;

  private record Proof(
      WatchedSubtree subtree,
      RemovalCheck check,
      Obstacle obstacle,
      int failedProofCount,
      PartitionRequest request) {
    boolean isAbout(EntryRow parent, EntryRow top) {
      return request.getProveObstacle().getTopParentId() == parent.getId()
          && request.getProveObstacle().getTopId() == top.getId();
    }
  }

  SubtreePermission(SubtreeWatches watches, OwnerTransaction transaction) {
    this.watches = watches;
    this.transaction = transaction;
  }

  void requireRemovable(
      Principal remover,
      SpatePath path,
      EntryRow parent,
      EntryRow entry,
      ToLongFunction<Duration> rootWatchId) {
    while (true) {
      if (proof != null && proof.isAbout(parent, entry)) {
        requireRefuted(proof, new RemovalRules(remover));
      }
      WatchedSubtree subtree =
          watches.open(transaction.getPartition(), parent, Name.ofEntry(path), entry);
      RemovalCheck check = subtree.joinCheck(remover);
      if (check.hasPassed() && verifyLinkOwners(check, remover, rootWatchId)) {
        return;
      }
      // The next round has to write the entry.
      transaction.releaseLocks();
      Obstacle obstacle = check.findObstacle();
      if (obstacle == null) {
        throw transaction.suspendOn(subtree.getDeleteQueue());
      }
      PartitionRequest.Builder request = check.createProofRequest(obstacle);
      request
          .getProveObstacleBuilder()
          .setTopPath(path.encode())
          .setTopParentId(parent.getId())
          .setTopId(entry.getId());
      proof = new Proof(subtree, check, obstacle, obstacle.getFailedProofCount(), request.build());
    }
  }

  /**
   * Returns false, and resumes {@code check}, if a linked file may no longer be {@code remover}'s.
   */
  private boolean verifyLinkOwners(
      RemovalCheck check, Principal remover, ToLongFunction<Duration> rootWatchId) {
    if (check.hasUnlistedLinks()) {
      check.requireVisitUnder(rootWatchId.applyAsLong(check.getRootWatchHold()));
      return check.hasPassed();
    }
    transaction.forEachInParallel(
        check.listOwnedLinks(),
        link -> {
          EntryRow inode =
              transaction.findEntry(
                  HardLinks.getInodeDirectory(link.getInodePartition()),
                  new Name(HardLinks.getInodeName(link.getId())));
          if (inode != null && !inode.getOwner().equals(remover.user())) {
            check.revisitLink(link);
          }
        });
    return check.hasPassed();
  }

  private void requireRefuted(Proof awaited, RemovalRules rules) {
    PartitionReply reply = transaction.getCalls().call(awaited.request);
    transaction.getResults().discardCall(awaited.request);
    proof = null;
    EntryRow directory =
        reply.getStatus() == Status.OK
            ? Messages.parse(EntryRow.parser(), reply.getAttributes())
            : null;
    if (directory != null && rules.isObstacle(directory, reply)) {
      // Each end and restart of a check voids the announcements of the subtree's writers.
      if (!awaited.check.confirmObstacle(awaited.obstacle)) {
        awaited.subtree.endCheck(awaited.check);
      }
      throw new OperationException(Status.PERMISSION_DENIED);
    }
    awaited.check.refuteObstacle(awaited.obstacle, directory, awaited.failedProofCount);
  }
}
