package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.removal.Obstacle;
import io.spatefs.namenode.removal.RemovalCheck;
import io.spatefs.namenode.removal.RemovalRules;
import io.spatefs.namenode.removal.WatchedSubtree;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** One recursive delete's use of the {@link RemovalCheck} that it shares with others. */
final class SubtreePermission {
  private final ClientTask task;
  private final RemoteCall proofCall;
  private @Nullable Proof proof;

  private record Proof(
      WatchedSubtree subtree, RemovalCheck check, Obstacle obstacle, PartitionRequest request) {
    boolean isAbout(Attributes parent, Attributes top) {
      return request.getProveObstacle().getTopParentId() == parent.getId()
          && request.getProveObstacle().getTopId() == top.getId();
    }
  }

  SubtreePermission(ClientTask task) {
    this.task = task;
    this.proofCall = new RemoteCall(task);
  }

  /** Returns if the caller may, in this run, remove all that is below {@code entry}. */
  void requireRemovable(Attributes parent, Name name, Attributes entry) {
    RemovalRules rules = new RemovalRules(task.principal);
    if (rules.isProvenRemovable(entry)) {
      return;
    }
    while (true) {
      if (proof != null && proof.isAbout(parent, entry)) {
        requireRefuted(proof, rules);
      }
      WatchedSubtree subtree = task.driver.watches.open(task.getPartition(), parent, name, entry);
      RemovalCheck check = subtree.joinCheck(task.principal);
      if (check.hasPassed()) {
        return;
      }
      // The next round has to write the entry.
      task.releaseLocks();
      Obstacle obstacle = check.findObstacle();
      if (obstacle == null) {
        throw task.suspendOn(subtree.getDeleteQueue());
      }
      PartitionRequest.Builder request = check.createProofRequest(obstacle);
      request
          .getProveObstacleBuilder()
          .setTopPath(task.path.encode())
          .setTopParentId(parent.getId())
          .setTopId(entry.getId());
      proofCall.reset();
      proof = new Proof(subtree, check, obstacle, request.build());
    }
  }

  private void requireRefuted(Proof awaited, RemovalRules rules) {
    PartitionReply.Builder reply = proofCall.awaitReply(awaited.request);
    proof = null;
    Attributes directory =
        reply.getStatus() == Status.OK
            ? Messages.parse(Attributes.parser(), reply.getAttributes())
            : null;
    if (directory != null && rules.isObstacle(directory, reply)) {
      awaited.subtree.endCheck(awaited.check);
      throw new OperationException(Status.PERMISSION_DENIED);
    }
    awaited.check.refuteObstacle(awaited.obstacle, directory);
  }
}
