package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;

/** Changes the mode, owner, group, size or modification time of an entry. */
final class SetAttributes extends MutationTask {
  SetAttributes(ClientCall call) {
    super(call);
    requireArgument(request.getSize() >= 0, "size must not be negative");
    requireArgument(
        (!request.hasOwner() || isValidIdentity(request.getOwnerBytes()))
            && (!request.hasGroup() || isValidIdentity(request.getGroupBytes())),
        "owner and group must have 1 to " + SpatePath.MAX_NAME_BYTES + " bytes");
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
        !request.hasSize() || current.getType() == EntryType.FILE, "a link has no settable size");
    requirePermissions(current);
    requireArgument(
        !request.hasSize() || !current.hasContent(),
        "size cannot be set on a file that has contents; truncate it");
    driver.writer.prepare(this, parent, name);
    return driver.writer.put(this, parent, name, update(current));
  }

  private void requirePermissions(Attributes current) {
    if (principal.superuser()) {
      return;
    }
    boolean owner = Permissions.isOwner(principal, current);
    boolean writer = principal.hasAccess(current, Permissions.WRITE);
    Permissions.require(
        owner || (writer && !request.hasMode() && !request.hasOwner() && !request.hasGroup()));
    Permissions.require(writer || !request.hasSize());
    Permissions.require(!request.hasOwner() || request.getOwner().equals(current.getOwner()));
    Permissions.require(
        !request.hasGroup()
            || request.getGroup().equals(current.getGroup())
            || principal.groups().contains(request.getGroup()));
  }

  private Attributes update(Attributes current) {
    long nowMicros = Math.max(instance.clock.issueMicros(), current.getCtimeMicros());
    Attributes.Builder updated = current.toBuilder().setCtimeMicros(nowMicros);
    if (request.hasMode()) {
      updated.setMode(request.getMode());
    }
    if (request.hasOwner()) {
      updated.setOwner(request.getOwner());
    }
    if (request.hasGroup()) {
      updated.setGroup(request.getGroup());
    }
    if (request.hasSize()) {
      updated.setSize(request.getSize()).setMtimeMicros(nowMicros);
    }
    if (request.hasMtimeMicros() || request.getMtimeNow()) {
      updated.setMtimeMicros(request.getMtimeNow() ? nowMicros : request.getMtimeMicros());
      if (current.getType() == EntryType.DIRECTORY) {
        updated.setMtimeSetMicros(nowMicros);
      }
    }
    return updated.build();
  }
}
