package io.spatefs.chaos.history;

import static io.spatefs.chaos.history.ModelNode.UNKNOWN;

import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ExtendedAttribute;
import io.spatefs.protocol.wire.SetAttributesRequest;
import java.util.List;
import java.util.stream.Stream;

/** The model's effect of a permitted {@code SET_ATTRIBUTES}. It shares no code with a namenode. */
final class ModelChanges {
  private static final int SETGID = 02000;

  private ModelChanges() {}

  static EntryRow applyChanges(
      EntryRow entry, SetAttributesRequest request, ModelPermissions permissions) {
    EntryRow.Builder changed = entry.toBuilder().setCtimeMicros(UNKNOWN);
    if (entry.getType() != EntryType.DIRECTORY
        && (request.hasOwner() || request.hasGroup() || request.getClearSetId())) {
      changed.setMode(permissions.clearSetIdBits(entry));
    }
    changed
        .setOwner(request.hasOwner() ? request.getOwner() : entry.getOwner())
        .setGroup(request.hasGroup() ? request.getGroup() : entry.getGroup());
    if (request.hasSize()) {
      changed.setSize(request.getSize()).setMode(permissions.getModeAfterWrite(changed.build()));
    }
    if (request.hasMode()) {
      int removedBits = permissions.isInGroup(changed.getGroup()) ? 0 : SETGID;
      changed.setMode(request.getMode() & ~removedBits);
    }
    if (request.hasMtimeMicros()) {
      changed
          .setMtimeMicros(request.getMtimeMicros())
          .setMtimeExtraNanos(request.getMtimeExtraNanos());
    } else if (request.getMtimeNow() || request.hasSize()) {
      changed.setMtimeMicros(UNKNOWN).clearMtimeExtraNanos();
    }
    if (request.hasAtimeMicros()) {
      changed
          .setAtimeMicros(request.getAtimeMicros())
          .setAtimeExtraNanos(request.getAtimeExtraNanos());
    } else if (request.getAtimeNow()) {
      changed.setAtimeMicros(UNKNOWN).clearAtimeExtraNanos();
    }
    return changed.build();
  }

  static boolean hasXattr(EntryRow entry, String name) {
    return entry.getXattrsList().stream().anyMatch(xattr -> xattr.getName().equals(name));
  }

  /** Removes the attribute if {@code changed} has no value. */
  static EntryRow putXattr(EntryRow entry, ExtendedAttribute changed) {
    List<ExtendedAttribute> xattrs =
        Stream.concat(
                entry.getXattrsList().stream()
                    .filter(xattr -> !xattr.getName().equals(changed.getName())),
                Stream.of(changed).filter(ExtendedAttribute::hasValue))
            .toList();
    return entry.toBuilder()
        .clearXattrs()
        .addAllXattrs(xattrs)
        .setXattrCount(xattrs.size())
        .build();
  }
}
