package io.spatefs.namenode.operation;

import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** The destination's step of a cross-partition rename: reserves the name with a durable intent. */
final class PrepareIntent extends PeerTask {
  private final DirectoryCheck check = new DirectoryCheck(this);
  private @Nullable StoredIntent stored;
  private long sequence;

  /**
   * A wounded request fails, and its source asks again if it still has to. Otherwise an abandoned
   * request and its successor, which have the same priority, would wound each other forever.
   */
  private boolean wounded;

  PrepareIntent(Call call) {
    super(call);
  }

  @Override
  PartitionReply.Builder execute() {
    OwnedPartition partition = getPartition();
    if (wounded || partition.getIntents().get(request.getRenameId()) != stored) {
      // The request is a duplicate, or its intent was aborted or has changed owner.
      throw new OperationException(Status.UNAVAILABLE);
    }
    StoredIntent intent = stored != null ? stored : storeIntent(partition);
    awaitDurable(partition.getLog(), sequence);
    awaitIfPresent(partition.getLocks().findIntentQueue(request.getDirectory().getId()));
    // Until this reply the rename cannot be decided, so readers did not have to wait.
    intent.markInDoubt();
    return PartitionReply.newBuilder().setIntentId(intent.getId());
  }

  private StoredIntent storeIntent(OwnedPartition partition) {
    Attributes replaced = Replacement.prepareDestination(this, check, request);
    Intent.Builder intent =
        Intent.newBuilder()
            .setRenameId(request.getRenameId())
            .setIntentId(partition.getLog().allocateId())
            .setDirectoryId(request.getDirectory().getId())
            .setName(request.getName())
            .setAttributes(request.getPrepareRename().getAttributes());
    if (replaced != null) {
      intent.setReplaced(replaced);
    }
    PendingRecord record = PendingRecord.newBuilder().setIntent(intent).build();
    NamespaceWriter.markWritten(partition, request.getDirectory());
    sequence = partition.getLog().appendRecord(record);
    StoredIntent created = StoredIntent.track(driver, partition, record, getPriority());
    stored = created;
    return created;
  }

  @Override
  void onLocksReleased() {
    check.reset();
    wounded = true;
  }
}
