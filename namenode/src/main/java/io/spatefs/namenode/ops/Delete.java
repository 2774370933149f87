package io.spatefs.namenode.ops;

import io.spatefs.namenode.removal.RemovalRules;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;

/**
 * Removes an entry. A directory's descendants become unreachable at once and are reclaimed later.
 */
final class Delete extends ClientOperation {
  Delete(ClientRequest request, Principal principal) {
    super(request, principal);
    Arguments.require(!path.isRoot(), "the root cannot be deleted");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryLocation location = resolveLocation(transaction);
    EntryRow entry = location.getEntry(transaction);
    requireExpectedId(entry);
    if (request.getDelete().hasExpectDirectory()) {
      PutEntry.requireReplaceable(
          request.getDelete().getExpectDirectory() ? EntryType.DIRECTORY : EntryType.FILE,
          entry,
          true);
    }
    if (HardLinks.isLink(entry)) {
      Permissions.requireAccess(principal, location.directory(), Permissions.WRITE);
      location.removeEntry(transaction.getWrites());
      return createReply(
          Inodes.unlink(
              transaction, entry, Inodes.createConditions(principal, location.directory())));
    }
    Permissions.requireRemovable(principal, location.directory(), entry);
    if (entry.getType() == EntryType.DIRECTORY && !request.getDelete().getRecursive()) {
      DirectoryChecks.requireEmpty(transaction, location, entry);
    } else if (!new RemovalRules(principal).isProvenRemovable(entry)) {
      transaction.requireRemovableSubtree(principal, path, location.directory(), entry);
    }

    location.removeEntry(transaction.getWrites());
    Disposal.disposeEntry(transaction, entry);
    return createReply(entry.toByteString());
  }
}
