package io.spatefs.namenode.ops.namespace;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Status;

/** Keeps a user from taking the path of another user's home directory and trash. */
public final class HomeDirectories {
  private HomeDirectories() {}

  /** Checks a new entry at {@code path} in {@code parent}, other than a mkdir of {@code /user}. */
  public static void requireUnreservedPath(Principal principal, EntryRow parent, SpatePath path) {
    if (path.getDepth() <= 2
        && path.startsWith(SpatePath.HOME_ROOT)
        && (parent.getMode() & Permissions.WRITE) != 0
        && !principal.superuser()
        && !principal.hasName(parent.getOwner())
        && !(path.getDepth() == 2 && principal.hasName(path.getName()))) {
      throw new OperationException(
          Status.PERMISSION_DENIED, path + " is reserved for other users' home directories");
    }
  }
}
