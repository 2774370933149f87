package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Contents;
import io.spatefs.namenode.ops.entry.DirectoryChecks;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.ExtentPages;
import io.spatefs.namenode.ops.entry.LocatedFile;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.Xattrs;
import io.spatefs.namenode.ops.subtree.OwnerWatch;
import io.spatefs.namenode.ops.subtree.SubtreeGuard;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.ExtendedAttributes;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.SetAttributesRequest;
import io.spatefs.protocol.wire.Status;

/** Changes the mode, owner, group, size, times or an extended attribute of an entry. */
public final class SetAttributes extends ClientOperation {
  private final SetAttributesRequest changes;

  public SetAttributes(ClientRequest request, Principal principal) {
    super(request, principal);
    changes = request.getSetAttributes();
    Arguments.validateMode(changes.getMode());
    Arguments.validateIdentity(changes.hasOwner(), changes.getOwner());
    Arguments.validateIdentity(changes.hasGroup(), changes.getGroup());
    Arguments.require(changes.getSize() >= 0, "size must not be negative");
    validateTimes(changes);
    if (changes.hasXattrChange()) {
      Arguments.validate(
          () -> ExtendedAttributes.validateName(changes.getXattrChange().getXattr().getName()));
    }
  }

  public static void validateTimes(SetAttributesRequest changes) {
    Arguments.require(
        isValidExtraNanos(changes.getMtimeExtraNanos())
            && isValidExtraNanos(changes.getAtimeExtraNanos()),
        "mtime_extra_nanos and atime_extra_nanos must be from 0 to 999");
  }

  private static boolean isValidExtraNanos(int nanos) {
    return nanos >= 0 && nanos < Timestamps.NANOS_PER_MICRO;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    LocatedFile file = resolveFile(transaction);
    EntryLocation location = file.location();
    EntryRow current = file.attributes();
    stopAtFollowedSymlink(file.parent(), current);
    requireExpectedId(current);
    if (changes.hasSize() && current.getType() == EntryType.DIRECTORY) {
      throw new OperationException(Status.IS_DIRECTORY);
    }
    Arguments.require(
        !changes.hasSize() || current.getType() == EntryType.FILE,
        "only a regular file has a settable size");
    requirePermissions(current);
    Arguments.require(
        !changes.hasSize() || !current.hasContent() || changes.hasAdopted(),
        "size cannot be set on a file that has contents; truncate it");

    EntryRow.Builder updated =
        AttributeRules.applyChanges(current, changes, principal, transaction.getTimeMicros());
    if (changes.hasXattrChange()) {
      Xattrs.applyChange(current, changes.getXattrChange(), principal, updated);
    }
    if (current.getLinkCount() > 0) {
      // An inode does not know its names, so it cannot announce this to a recursive delete.
      if (!updated.getOwner().equals(current.getOwner())) {
        OwnerWatch.prepareOwnerChange(transaction);
      }
    } else if (changes.hasMode() || changes.hasOwner() || changes.hasGroup()) {
      updateRemovableFlag(transaction, location, current, updated);
    }
    if (changes.hasAdopted()) {
      Arguments.require(changes.hasSize(), "adopted needs a size");
      ContentEdit adoption =
          Contents.createAdoption(changes.getAdopted(), changes.getSize(), principal);
      ContentChange change =
          ExtentPages.startChange(
              transaction, location, updated.setSize(current.getSize()).build());
      change.applyEdit(adoption);
      return createReply(Contents.putChange(transaction, location, current, change));
    }
    return createReply(location.putEntry(transaction.getWrites(), updated.build()));
  }

  private void updateRemovableFlag(
      Transaction transaction, EntryLocation location, EntryRow current, EntryRow.Builder updated) {
    boolean eligible = RemovableSubtrees.isEligible(updated) && !path.isRoot();
    boolean wasEligible =
        RemovableSubtrees.isEligible(current) && current.getOwner().equals(updated.getOwner());
    updated.setOwnerRemovable(current.getOwnerRemovable() && eligible && wasEligible);
    SubtreeGuard.prepareUpdate(transaction, path, location.directory(), updated);
    if (eligible && !wasEligible) {
      // chown -R changes a directory after its children, and so restores the flags of a whole tree.
      updated.setOwnerRemovable(
          DirectoryChecks.hasOnlyRemovableChildren(transaction, location, updated.build()));
    }
  }

  private void requirePermissions(EntryRow current) {
    if (principal.superuser()) {
      return;
    }
    boolean owner = Permissions.isOwner(principal, current);
    boolean writer = principal.hasAccess(current, Permissions.WRITE);
    boolean ownerOnly = changes.hasMode() || changes.hasOwner() || changes.hasGroup();
    Permissions.require(owner || (writer && !ownerOnly));
    Permissions.require(writer || !changes.hasSize());
    Permissions.require(!changes.hasOwner() || changes.getOwner().equals(current.getOwner()));
    Permissions.require(
        !changes.hasGroup()
            || changes.getGroup().equals(current.getGroup())
            || principal.groups().contains(changes.getGroup()));
  }
}
