package io.spatefs.namenode.ops.namespace;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.Departures;
import io.spatefs.namenode.ops.entry.DirectoryChecks;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.PlacementPolicy;
import io.spatefs.namenode.ops.entry.PutEntry;
import io.spatefs.namenode.ops.entry.RemoveEntry;
import io.spatefs.namenode.ops.entry.Steps;
import io.spatefs.namenode.ops.entry.Writers;
import io.spatefs.namenode.ops.subtree.SubtreeGuard;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import java.util.List;

/**
 * Moves an entry, and with it any subtree. It runs in the source's partition, unless it replaces a
 * link. Both paths are valid at the decision point, so comparing them is the cycle check.
 */
public final class Rename extends UnlinkingOperation {
  private final SpatePath destination;

  public Rename(ClientRequest request, Principal principal) {
    super(request, principal);
    destination = Arguments.decodePath(request.getRename().getDestination());
    Arguments.require(
        !path.isRoot() && !destination.isRoot(), "the root cannot be moved or replaced");
  }

  @Override
  ClientReply.Builder runAtName(Transaction transaction, EntryLocation source) {
    return moveEntry(transaction, source, source.getEntry(transaction), resolveTarget(transaction));
  }

  @Override
  ClientReply.Builder runAtInode(Transaction transaction, EntryLocation source) {
    Arguments.require(!destination.startsWith(path), "the request replaces no link");
    EntryLocation target = resolveTarget(transaction);
    Step.Builder removal = Steps.createStep(source);
    removal
        .getRemoveEntryBuilder()
        .setDestinationPath(destination.encode())
        .setDestination(Departures.resolvePath(transaction, destination));
    ByteString removed = Steps.runStep(transaction, removal.build()).getAttributes();
    return moveEntry(transaction, source, Messages.parse(EntryRow.parser(), removed), target);
  }

  private EntryLocation resolveTarget(Transaction transaction) {
    return resolveLocation(
        transaction, destination, request.getRename().getExpectedDestinationParentId());
  }

  /** If {@code source} is in another partition, a step has already removed {@code entry}. */
  private ClientReply.Builder moveEntry(
      Transaction transaction, EntryLocation source, EntryRow entry, EntryLocation target) {
    EntryRow file = Inodes.readFile(transaction, entry);
    if (path.equals(destination)) {
      PutEntry.requireExpectedId(request.getRename().getExpectedDestinationId(), entry);
      PutEntry.requireReplaceable(entry.getType(), entry, request.getRename().getReplace());
      return createReply(file.toByteString());
    }
    Arguments.require(!destination.startsWith(path), "a directory cannot be moved into itself");
    Permissions.requireRemovable(principal, source.directory(), file);
    Permissions.requireAccess(principal, target.directory(), Permissions.WRITE);
    HomeDirectories.requireUnreservedPath(principal, target.directory(), destination);
    if (path.startsWith(destination)) {
      EntryRow ancestor = target.getEntry(transaction);
      PutEntry.requireExpectedId(request.getRename().getExpectedDestinationId(), ancestor);
      PutEntry.requireReplaceable(entry.getType(), ancestor, request.getRename().getReplace());
      Permissions.requireRemovable(principal, target.directory(), ancestor);
      throw new OperationException(Status.NOT_EMPTY);
    }

    // The ctime of an inode stays, as POSIX allows: changing it would take another step.
    EntryRow moved =
        HardLinks.isLink(entry)
            ? entry
            : PlacementPolicy.keepChecksum(transaction, path, Writers.countMove(entry))
                .clearWatchId()
                .setCtimeMicros(AttributeRules.advanceCtime(entry, transaction.getTimeMicros()))
                .build();
    SubtreeGuard.prepareMove(transaction, path, destination, target.directory(), moved);
    boolean reparentsDirectory =
        entry.getType() == EntryType.DIRECTORY
            && source.directory().getId() != target.directory().getId();
    if (reparentsDirectory) {
      DirectoryRanks.prepareMove(transaction, source, entry, target, destination);
    }
    if (HardLinks.isLink(entry)) {
      if (Permissions.getRequiredOwners(principal, source.directory()).isEmpty()) {
        Inodes.ignoreChanges(transaction, entry);
      } else {
        // The sticky bit makes the error depend on the inode's owner.
        Inodes.lockAfterDiscardedError(transaction, entry);
      }
    }
    if (source.isLocal(transaction)) {
      source.removeEntry(transaction.getWrites());
      RemoveEntry.recordMove(
          transaction,
          source,
          entry,
          destination,
          Departures.resolvePath(transaction, destination).build());
    }
    try {
      if (reparentsDirectory && !DirectoryRanks.isRanked(entry)) {
        transaction.getSteps().awaitStepCapacity(target.directory().getChildPartition());
        transaction.getLocks().lockEntry(source.directory(), source.name());
        transaction.<Runnable>forEachInParallel(
            List.of(
                () -> DirectoryChecks.confirmMove(transaction, path, destination),
                () -> putDestination(transaction, target, moved)),
            Runnable::run);
      } else {
        putDestination(transaction, target, moved);
      }
    } catch (OperationException e) {
      if (e.getStatus() != Status.SAME_FILE || !source.isLocal(transaction)) {
        throw e;
      }
      // The reply has the inode as of this run, so the step's finding must hold in this run too.
      EntryRow current = target.findEntry(transaction);
      if (current == null || current.getId() != entry.getId()) {
        throw new OperationException(
            Status.UNAVAILABLE, "the destination was just replaced or removed");
      }
      // POSIX: both names stay.
      transaction.discardWrites();
      return createReply(file.toByteString()).setExisted(true);
    }
    return createReply((HardLinks.isLink(entry) ? file : moved).toByteString());
  }

  private void putDestination(Transaction transaction, EntryLocation target, EntryRow moved) {
    List<String> requiredOwners = Permissions.getRequiredOwners(principal, target.directory());
    Step.PutEntry.Builder put =
        PutEntry.createStep(transaction, destination, moved)
            .setReplace(request.getRename().getReplace())
            .setExpectedReplacedId(request.getRename().getExpectedDestinationId())
            .addAllRequiredOwners(requiredOwners);
    if (!request.getRedirectedToInode()) {
      put.setRequiredInodePartition(transaction.getPartitionIndex());
    }
    Deletion deletion =
        request.getRename().getReplace() ? createDeletion(transaction, destination) : null;
    ByteString replacedLink =
        Steps.runStep(transaction, Steps.createStep(target, deletion).setPutEntry(put).build())
            .getAttributes();
    if (!replacedLink.isEmpty()) {
      Inodes.unlink(
          transaction,
          Messages.parse(EntryRow.parser(), replacedLink),
          Inodes.createConditions(principal, target.directory()),
          deletion);
    }
  }
}
