package io.spatefs.namenode.ops.entry;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Status;
import java.util.List;

/** POSIX permission checks. */
public final class Permissions {
  public static final int READ = 4;
  public static final int WRITE = 2;
  public static final int EXECUTE = 1;
  static final int STICKY = 01000;
  public static final int SET_GROUP_ID = 02000;

  private Permissions() {}

  public static void requireAccess(Principal principal, EntryRow attributes, int access) {
    require(principal.hasAccess(attributes, access));
  }

  public static boolean isOwner(Principal principal, EntryRow attributes) {
    return principal.superuser() || principal.hasName(attributes.getOwner());
  }

  /**
   * Returns the owners of which an entry of {@code directory} must have one for {@code principal}
   * to remove it, under the sticky bit, or none if any will do.
   */
  public static List<String> getRequiredOwners(Principal principal, EntryRow directory) {
    return (directory.getMode() & STICKY) == 0 || isOwner(principal, directory)
        ? List.of()
        : principal.listNames();
  }

  static void requireOwner(List<String> requiredOwners, EntryRow entry) {
    require(requiredOwners.isEmpty() || requiredOwners.contains(entry.getOwner()));
  }

  public static void requireRemovable(Principal principal, EntryRow directory, EntryRow entry) {
    requireAccess(principal, directory, WRITE);
    requireOwner(getRequiredOwners(principal, directory), entry);
  }

  /**
   * As {@code fs.protected_symlinks} of Linux: a link that anyone could plant redirects no write.
   */
  static void requireTrustedLink(Principal principal, EntryRow directory, EntryRow link) {
    if ((directory.getMode() & (STICKY | WRITE)) == (STICKY | WRITE)
        && !principal.hasName(link.getOwner())
        && !link.getOwner().equals(directory.getOwner())) {
      throw new OperationException(
          Status.PERMISSION_DENIED, "another user's symbolic link in a sticky directory");
    }
  }

  public static void require(boolean permitted) {
    if (!permitted) {
      throw new OperationException(Status.PERMISSION_DENIED);
    }
  }
}
