package io.spatefs.namenode.ops;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;

/**
 * Moves an entry, and with it any subtree. It runs in the source's partition. Both paths are valid
 * at the decision point, so comparing them is the whole cycle check.
 */
final class Rename extends ClientOperation {
  private final SpatePath destination;

  Rename(ClientRequest request, Principal principal) {
    super(request, principal);
    destination = Arguments.decodePath(request.getDestination());
    Arguments.require(
        !path.isRoot() && !destination.isRoot(), "the root cannot be moved or replaced");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryLocation source = resolveLocation(transaction);
    Attributes entry = source.getEntry(transaction);
    EntryLocation target =
        resolveLocation(transaction, destination, request.getExpectedDestinationParentId());
    if (path.equals(destination)) {
      PutEntry.requireReplaceable(entry.getType(), entry, request.getReplace());
      return createReply(entry.toByteString());
    }
    Arguments.require(!destination.startsWith(path), "a directory cannot be moved into itself");
    Permissions.requireRemovable(principal, source.directory(), entry);
    Permissions.requireAccess(principal, target.directory(), Permissions.WRITE);
    if (path.startsWith(destination)) {
      Attributes ancestor = target.getEntry(transaction);
      PutEntry.requireReplaceable(entry.getType(), ancestor, request.getReplace());
      Permissions.requireRemovable(principal, target.directory(), ancestor);
      throw new OperationException(Status.NOT_EMPTY);
    }

    Attributes moved =
        entry.toBuilder()
            .clearWatchId()
            .setCtimeMicros(Math.max(transaction.getTimeMicros(), entry.getCtimeMicros() + 1))
            .build();
    SubtreeGuard.prepareMove(transaction, path, destination, target.directory(), moved);
    source.removeEntry(transaction.getWrites());
    Contents.forwardWriters(transaction.getWrites(), entry, source, target, destination);
    Steps.runStep(
        transaction,
        Steps.createStep(target)
            .setPutEntry(
                Step.PutEntry.newBuilder()
                    .setEntry(moved)
                    .setReplace(request.getReplace())
                    .setRequiredOwner(Permissions.getRequiredOwner(principal, target.directory())))
            .build());
    return createReply(moved.toByteString());
  }
}
