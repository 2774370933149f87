package io.spatefs.namenode.operation;

import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;

/**
 * Asks the source partition for the outcome of a rename. Without a decision the rename is aborted
 * for good: its driver is wounded if it runs here, and fenced if it ran in an earlier epoch.
 */
final class QueryRename extends PeerTask {
  QueryRename(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    if (getPartition().getLog().getEpoch() < request.getRenameId().getSourceEpoch()) {
      // This owner has been replaced, so it cannot know of the decision (L7).
      throw new OperationException(Status.UNAVAILABLE);
    }
    Decision decision = getPartition().getDecisions().get(request.getRenameId());
    if (decision != null) {
      requireDurable(getPartition().getLog().getLastSequence());
      return PartitionReply.newBuilder().setIntentId(decision.getIntentId());
    }
    Rename undecided = driver.undecidedRenames.get(request.getRenameId());
    if (undecided != null) {
      undecided.wound();
    }
    return PartitionReply.newBuilder();
  }
}
