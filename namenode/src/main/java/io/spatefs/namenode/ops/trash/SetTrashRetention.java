package io.spatefs.namenode.ops.trash;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.SetTrashRetentionRequest;
import io.spatefs.protocol.wire.Status;

/** Sets the trash's retention in a directory's entry, which each deletion below it has cached. */
public final class SetTrashRetention extends ClientOperation {
  private final SetTrashRetentionRequest arguments;

  public SetTrashRetention(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    arguments = request.getSetTrashRetention();
    Arguments.require(
        Integer.toUnsignedLong(arguments.getRetentionSeconds())
            <= TrashRows.MAX_RETENTION.toSeconds(),
        "the retention must be at most " + TrashRows.MAX_RETENTION.toDays() + "d");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryLocation location = resolveLocation(transaction);
    EntryRow directory = location.getEntry(transaction);
    if (directory.getType() != EntryType.DIRECTORY) {
      throw new OperationException(Status.NOT_DIRECTORY);
    }
    EntryRow.Builder updated =
        directory.toBuilder()
            .clearTrashRetentionSeconds()
            .setCtimeMicros(AttributeRules.advanceCtime(directory, transaction.getTimeMicros()));
    if (arguments.hasRetentionSeconds()) {
      updated.setTrashRetentionSeconds(arguments.getRetentionSeconds());
    }
    return createReply(location.putEntry(transaction.getWrites(), updated.build()));
  }
}
