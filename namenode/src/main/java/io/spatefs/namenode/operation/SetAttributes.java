package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.ExtendedAttributes;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;

/** Changes the mode, owner, group, size, times or an extended attribute of an entry. */
final class SetAttributes extends MutationTask {
  SetAttributes(ClientCall call) {
    super(call);
    requireArgument(request.getSize() >= 0, "size must not be negative");
    requireArgument(
        (!request.hasOwner() || isValidIdentity(request.getOwnerBytes()))
            && (!request.hasGroup() || isValidIdentity(request.getGroupBytes())),
        "owner and group must have 1 to " + SpatePath.MAX_NAME_BYTES + " bytes");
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

  private static boolean isValidIdentity(ByteString name) {
    return !name.isEmpty() && name.size() <= SpatePath.MAX_NAME_BYTES;
  }

  @Override
  ByteString apply() {
    Attributes parent = resolveParent();
    Name name = getEntryName(path);
    Attributes current = driver.reader.getExisting(this, parent, name);
    stopAtFollowedSymlink(current);
    requireExpectedId(current);
    if (request.hasSize() && current.getType() == EntryType.DIRECTORY) {
      throw new OperationException(Status.IS_DIRECTORY);
    }
    requireArgument(
        !request.hasSize() || current.getType() == EntryType.FILE,
        "only a regular file has a settable size");
    requirePermissions(current);
    requireArgument(
        !request.hasSize() || !current.hasContent(),
        "size cannot be set on a file that has contents; truncate it");
    Attributes.Builder updated =
        AttributeRules.applyChanges(current, request, principal, instance.clock.issueMicros());
    if (request.hasXattrChange()) {
      Xattrs.applyChange(current, request.getXattrChange(), principal, updated);
    }
    driver.writer.prepare(this, parent, name);
    return driver.writer.put(this, parent, name, updated.build());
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
