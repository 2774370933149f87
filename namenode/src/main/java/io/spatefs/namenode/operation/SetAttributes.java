package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.ExtendedAttributes;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;

/** Changes the mode, owner, group, size, times or an extended attribute of an entry. */
final class SetAttributes extends MutationTask {
  private final DirectoryCheck check = new DirectoryCheck(this);
  private final PageReads pageReads = new PageReads(this);

  SetAttributes(ClientCall call) {
    super(call);
    requireArgument(request.getSize() >= 0, "size must not be negative");

    requireArgument(
        isValidExtraNanos(request.getMtimeExtraNanos())
            && isValidExtraNanos(request.getAtimeExtraNanos()),
        "mtime_extra_nanos and atime_extra_nanos must be from 0 to 999");
    if (request.hasXattrChange()) {
      validateArgument(
          () -> ExtendedAttributes.validateName(request.getXattrChange().getXattr().getName()));
    }
  }

  private static boolean isValidExtraNanos(int nanos) {
    return nanos >= 0 && nanos < Timestamps.NANOS_PER_MICRO;
  }

  @Override
  ByteString apply() {
    Attributes parent = resolveParent();
    Name name = getEntryName(path);
    Attributes current = driver.reader.getExisting(this, parent, name);
    stopAtFollowedSymlink(parent, current);
    requireExpectedId(current);
    if (request.hasSize() && current.getType() == EntryType.DIRECTORY) {
      throw new OperationException(Status.IS_DIRECTORY);
    }
    requireArgument(
        !request.hasSize() || current.getType() == EntryType.FILE,
        "only a regular file has a settable size");
    requirePermissions(current);
    requireArgument(
        !request.hasSize() || !current.hasContent() || request.getContent().hasAdopted(),
        "size cannot be set on a file that has contents; truncate it");
    Attributes.Builder updated =
        AttributeRules.applyChanges(current, request, principal, instance.clock.issueMicros());
    if (request.hasXattrChange()) {
      Xattrs.applyChange(current, request.getXattrChange(), principal, updated);
    }
    if (request.hasMode() || request.hasOwner() || request.hasGroup()) {
      updateRemovableFlag(parent, name, current, updated);
    }
    if (request.getContent().hasAdopted()) {
      requireArgument(request.hasSize(), "content.adopted needs a size");
      ContentEdit adoption = Contents.createAdoption(request, principal);
      ContentChange change =
          pageReads.startChange(parent, name, updated.setSize(current.getSize()).build());
      change.applyEdit(adoption);
      return Contents.storeChange(this, parent, name, current, change);
    }
    driver.writer.prepare(this, parent, name);
    return driver.writer.put(this, parent, name, updated.build());
  }

  private void updateRemovableFlag(
      Attributes parent, Name name, Attributes current, Attributes.Builder updated) {
    boolean eligible = RemovableSubtrees.isEligible(updated) && !path.isRoot();
    boolean wasEligible =
        RemovableSubtrees.isEligible(current) && current.getOwner().equals(updated.getOwner());
    updated.setOwnerRemovable(current.getOwnerRemovable() && eligible && wasEligible);
    guard.prepareUpdate(path, parent, updated);
    if (eligible && !wasEligible) {
      // chown -R changes a directory after its children, and so restores the flags of a whole tree.
      driver.writer.lock(this, parent, name, Lock.Mode.BARRIER);
      updated.setOwnerRemovable(check.hasOnlyRemovableChildren(updated.build()));
    }
  }

  @Override
  void onLocksReleased() {
    check.reset();
  }

  private void requirePermissions(Attributes current) {
    if (principal.superuser()) {
      return;
    }
    boolean owner = Permissions.isOwner(principal, current);
    boolean writer = principal.hasAccess(current, Permissions.WRITE);
    boolean ownerOnly =
        request.hasMode()
            || request.hasOwner()
            || request.hasGroup()
            || (request.hasMtimeMicros() && !request.getMtimeNow())
            || (request.hasAtimeMicros() && !request.getAtimeNow());
    Permissions.require(owner || (writer && !ownerOnly));
    Permissions.require(writer || !request.hasSize());
    Permissions.require(!request.hasOwner() || request.getOwner().equals(current.getOwner()));
    Permissions.require(
        !request.hasGroup()
            || request.getGroup().equals(current.getGroup())
            || principal.groups().contains(request.getGroup()));
  }
}
