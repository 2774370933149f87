package io.spatefs.namenode.operation;

import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.wire.PartitionReply;

/** Tells the destination the outcome of a rename. The reply lets the source drop its decision. */
final class ResolveIntent extends PeerTask {
  ResolveIntent(Call call) {
    super(call);
  }

  @Override
  boolean isDeferrable() {
    return true;
  }

  @Override
  PartitionReply.Builder execute() {
    OwnedPartition.PendingIntent intent = getPartition().getIntents().get(request.getRenameId());
    if (intent != null) {
      intent.resolve(request.getResolveRename());
    }
    if (request.getResolveRename() != 0) {
      // A replaced owner lacks the intent too, and must not let the source drop its decision (L7).
      requireDurable(getPartition().getLog().appendFence());
    }
    return PartitionReply.newBuilder();
  }
}
