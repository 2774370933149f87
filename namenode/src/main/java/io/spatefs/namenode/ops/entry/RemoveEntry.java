package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import org.jspecify.annotations.Nullable;

/** Removes an entry for a delete or a rename that another partition decides, and returns it. */
public record RemoveEntry(
    EntryLocation location, Step.RemoveEntry step, @Nullable Deletion deletion)
    implements Operation<PartitionReply.Builder> {
  /** Tells those who hold {@code entry} open that it moves from {@code source} to {@code path}. */
  public static void recordMove(
      Transaction transaction,
      EntryLocation source,
      EntryRow entry,
      SpatePath path,
      EntryPath locators) {
    Departures.recordMove(transaction, entry, locators);
    Contents.forwardWriters(
        transaction.getWrites(), entry, source, locators.getLocatorsList().getLast(), path);
  }

  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    EntryRow entry = location.getEntry(transaction);
    if (entry.getType() == EntryType.DIRECTORY) {
      // The intent would block paths that its own transaction has to resolve.
      throw new OperationException(Status.IS_DIRECTORY);
    }
    location.removeEntry(transaction.getWrites());
    if (step.hasDestination()) {
      recordMove(
          transaction,
          location,
          entry,
          SpatePath.decode(step.getDestinationPath()),
          step.getDestination());
    } else if (HardLinks.isLink(entry)) {
      // The caller aborts the step for any other entry.
      Disposal.disposeEntry(transaction, location, entry, deletion, 0);
    }
    return PartitionReply.newBuilder().setStatus(Status.OK).setAttributes(entry.toByteString());
  }
}
