package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.protocol.ExtendedAttributes;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ExtendedAttribute;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.XattrChange;
import java.util.ArrayList;
import java.util.List;

/** Who may read and change extended attributes, by the rules of Linux. */
public final class Xattrs {
  private Xattrs() {}

  /** Anyone who can stat {@code entry} sees the names, and whoever can read it the values. */
  public static List<ExtendedAttribute> listVisible(EntryRow entry, Principal caller) {
    boolean readable = caller.hasAccess(entry, Permissions.READ);
    return entry.getXattrsList().stream()
        .filter(xattr -> caller.superuser() || !isTrusted(xattr))
        .map(xattr -> readable ? xattr : xattr.toBuilder().clearValue().build())
        .toList();
  }

  /** Checks {@code change} against {@code current}, and applies it to {@code updated}. */
  public static void applyChange(
      EntryRow current, XattrChange change, Principal caller, EntryRow.Builder updated) {
    ExtendedAttribute xattr = change.getXattr();
    Permissions.require(isTrusted(xattr) ? caller.superuser() : mayChange(current, caller));
    List<ExtendedAttribute> xattrs = new ArrayList<>(current.getXattrsList());
    boolean existed = xattrs.removeIf(stored -> stored.getName().equals(xattr.getName()));
    if (change.hasExpectExisting() && change.getExpectExisting() != existed) {
      throw new OperationException(existed ? Status.ALREADY_EXISTS : Status.XATTR_NOT_FOUND);
    }
    if (xattr.hasValue()) {
      xattrs.add(xattr);
    }
    try {
      ExtendedAttributes.setAll(updated, xattrs);
    } catch (IllegalArgumentException e) {
      throw new OperationException(Status.XATTR_LIMIT_EXCEEDED, String.valueOf(e.getMessage()));
    }
  }

  private static boolean mayChange(EntryRow entry, Principal caller) {
    return caller.hasAccess(entry, Permissions.WRITE)
        && (entry.getType() == EntryType.FILE
            || (entry.getType() == EntryType.DIRECTORY
                && Permissions.getRequiredOwners(caller, entry).isEmpty()));
  }

  private static boolean isTrusted(ExtendedAttribute xattr) {
    return xattr.getName().startsWith(ExtendedAttributes.TRUSTED_PREFIX);
  }
}
