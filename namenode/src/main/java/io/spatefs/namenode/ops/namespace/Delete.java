package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.Deletions;
import io.spatefs.namenode.ops.entry.DirectoryChecks;
import io.spatefs.namenode.ops.entry.Disposal;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.PutEntry;
import io.spatefs.namenode.ops.entry.Steps;
import io.spatefs.namenode.ops.subtree.InlineReclamation;
import io.spatefs.namenode.ops.subtree.OwnerWatch;
import io.spatefs.namenode.removal.RemovalRules;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Deletion;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Step;
import org.jspecify.annotations.Nullable;

/**
 * Removes an entry. A directory's descendants become unreachable at once and are reclaimed later.
 */
public final class Delete extends UnlinkingOperation {
  private static final int MAX_INLINE_DESCENDANT_COUNT = 64;

  public Delete(ClientRequest request, Principal principal) {
    super(request, principal);
    Arguments.require(!path.isRoot(), "the root cannot be deleted");
  }

  @Override
  ClientReply.Builder runAtName(Transaction transaction, EntryLocation location) {
    EntryRow entry = location.getEntry(transaction);
    requireExpectedEntry(entry);
    if (HardLinks.isLink(entry)) {
      Permissions.requireAccess(principal, location.directory(), Permissions.WRITE);
      redirectToInode(transaction, entry);
      location.removeEntry(transaction.getWrites());
      Deletion deletion = createDeletion(transaction, path);
      Disposal.disposeEntry(transaction, location, entry, deletion, 0);
      return unlinkInode(transaction, location, entry, deletion);
    }
    Permissions.requireRemovable(principal, location.directory(), entry);
    if (entry.getType() == EntryType.DIRECTORY && !request.getDelete().getRecursive()) {
      DirectoryChecks.requireEmpty(transaction, location, entry);
    } else if (!new RemovalRules(principal).isProvenRemovable(entry)) {
      transaction.requireRemovableSubtree(
          principal,
          path,
          location.directory(),
          entry,
          hold -> OwnerWatch.requireWatchId(transaction, hold));
    }

    location.removeEntry(transaction.getWrites());
    new InlineReclamation(transaction, MAX_INLINE_DESCENDANT_COUNT)
        .disposeEntry(
            location,
            entry,
            Deletions.createDeletion(
                transaction, request, principal, path, entry.getTrashRetentionSeconds()),
            request.getDelete().getRecursive() ? entry.getId() : 0);
    return createReply(entry.toByteString());
  }

  @Override
  ClientReply.Builder runAtInode(Transaction transaction, EntryLocation location) {
    Deletion deletion = createDeletion(transaction, path);
    Step removal =
        Steps.createStep(location, deletion)
            .setRemoveEntry(Step.RemoveEntry.getDefaultInstance())
            .build();
    EntryRow link = getRemovedLink(Steps.runStep(transaction, removal));
    requireExpectedEntry(link);
    return unlinkInode(transaction, location, link, deletion);
  }

  private void requireExpectedEntry(EntryRow entry) {
    requireExpectedId(entry);
    if (request.getDelete().hasExpectDirectory()) {
      PutEntry.requireReplaceable(
          request.getDelete().getExpectDirectory() ? EntryType.DIRECTORY : EntryType.FILE,
          entry,
          true);
    }
  }

  private ClientReply.Builder unlinkInode(
      Transaction transaction, EntryLocation location, EntryRow link, @Nullable Deletion deletion) {
    return createReply(
        Inodes.unlink(
            transaction, link, Inodes.createConditions(principal, location.directory()), deletion));
  }
}
