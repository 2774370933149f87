package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionReplyOrBuilder;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import org.jspecify.annotations.Nullable;

/** The parts of operations that may have to run in another partition than the operation's own. */
public final class Steps {
  private Steps() {}

  /** Starts a step on the entry at {@code location}. */
  public static Step.Builder createStep(EntryLocation location) {
    return Step.newBuilder()
        .setDirectory(PeerClient.identifyDirectory(location.directory()))
        .setName(location.name().encode());
  }

  /** Like {@link #createStep(EntryLocation)}, for a step that removes or counts a name. */
  public static Step.Builder createStep(EntryLocation location, @Nullable Deletion deletion) {
    return deletion == null ? createStep(location) : createStep(location).setDeletion(deletion);
  }

  static @Nullable Deletion findDeletion(Step step) {
    return step.hasDeletion() ? step.getDeletion() : null;
  }

  /** Runs {@code step} as a part of {@code transaction}, wherever its entry is. */
  public static PartitionReplyOrBuilder runStep(Transaction transaction, Step step) {
    int partition = step.getDirectory().getChildPartition();
    return partition == transaction.getPartitionIndex()
        ? createOperation(step).run(transaction)
        : transaction.getSteps().prepareStep(partition, step);
  }

  public static Operation<PartitionReply.Builder> createOperation(Step step) {
    EntryLocation location = new EntryLocation(step.getDirectory(), Name.decode(step.getName()));
    return switch (step.getKindCase()) {
      case PUT_ENTRY -> new PutEntry(location, step.getPutEntry(), findDeletion(step));
      case UNLINK ->
          transaction -> Inodes.runUnlink(transaction, step.getUnlink(), findDeletion(step));
      case REMOVE_ENTRY -> new RemoveEntry(location, step.getRemoveEntry(), findDeletion(step));
      case REMOVE_LINKS -> transaction -> ReclaimLinks.removeLinks(transaction, step);
      case RELEASE_LINK ->
          transaction -> TrashedLinks.runRelease(transaction, step.getReleaseLink());
      case KIND_NOT_SET -> throw new OperationException(Status.UNAVAILABLE, "unknown kind of step");
    };
  }
}
