package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import org.jspecify.annotations.Nullable;

/** Puts an entry at a name that may be taken, by the rules of POSIX rename. */
public record PutEntry(EntryLocation location, Step.PutEntry step, @Nullable Deletion deletion)
    implements Operation<PartitionReply.Builder> {
  /** Starts a step that puts {@code entry} at {@code destination}. */
  public static Step.PutEntry.Builder createStep(
      Transaction transaction, SpatePath destination, EntryRow entry) {
    return Step.PutEntry.newBuilder()
        .setEntry(entry)
        .setDirectoryLocator(DirectoryChecks.locateDirectory(transaction, destination.getParent()));
  }

  public static void requireReplaceable(EntryType type, EntryRow existing, boolean replace) {
    if (!replace) {
      throw new OperationException(Status.ALREADY_EXISTS);
    }
    if ((type == EntryType.DIRECTORY) != (existing.getType() == EntryType.DIRECTORY)) {
      throw new OperationException(
          type == EntryType.DIRECTORY ? Status.NOT_DIRECTORY : Status.IS_DIRECTORY);
    }
  }

  @Override
  public PartitionReply.Builder run(Transaction transaction) {
    EntryRow replaced = location.findEntry(transaction);
    transaction.confirmDirectory(location.directory(), step::getDirectoryLocator);
    requireExpectedId(step.getExpectedReplacedId(), replaced);
    PartitionReply.Builder reply = PartitionReply.newBuilder().setStatus(Status.OK);
    if (replaced != null) {
      requireReplaceable(step.getEntry().getType(), replaced, step.getReplace());
      if (replaced.getId() == step.getEntry().getId()) {
        throw new OperationException(Status.SAME_FILE);
      }
      if (HardLinks.isLink(replaced)) {
        if (step.hasRequiredInodePartition()) {
          Inodes.requireInodePartition(replaced, step.getRequiredInodePartition());
        }
        reply.setAttributes(replaced.toByteString());
      } else {
        Permissions.requireOwner(step.getRequiredOwnersList(), replaced);
      }
      if (replaced.getType() == EntryType.DIRECTORY) {
        DirectoryChecks.requireEmpty(transaction, location, replaced);
      }
      Disposal.disposeEntry(transaction, location, replaced, deletion, 0);
    }
    location.addEntry(transaction.getWrites(), step.getEntry());
    return reply;
  }

  /** An {@code expectedId} of 0 accepts any entry, or none. */
  public static void requireExpectedId(long expectedId, @Nullable EntryRow replaced) {
    if (expectedId != 0 && (replaced == null || replaced.getId() != expectedId)) {
      throw new OperationException(Status.ID_MISMATCH);
    }
  }
}
