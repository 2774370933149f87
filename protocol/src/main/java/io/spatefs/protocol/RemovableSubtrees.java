package io.spatefs.protocol;

import io.spatefs.protocol.wire.EntryRowOrBuilder;
import io.spatefs.protocol.wire.EntryType;

/**
 * The invariant of {@code EntryRow.owner_removable} (D1). A directory with that flag grants its
 * owner full access, and each of its subdirectories has the flag and the same owner. The owner may
 * then delete the whole subtree, whatever files it holds.
 */
public final class RemovableSubtrees {
  private static final int OWNER_ACCESS = 0700;

  private RemovableSubtrees() {}

  /** Returns whether {@code entry} may have the flag if its subdirectories allow that. */
  public static boolean isEligible(EntryRowOrBuilder entry) {
    return entry.getType() == EntryType.DIRECTORY
        && (entry.getMode() & OWNER_ACCESS) == OWNER_ACCESS;
  }

  /**
   * Returns whether a directory of {@code parentOwner} may have the flag while it holds {@code
   * child}.
   */
  public static boolean isCompatibleChild(String parentOwner, EntryRowOrBuilder child) {
    return child.getType() != EntryType.DIRECTORY || isRemovableBy(parentOwner, child);
  }

  /**
   * Returns whether the flag proves that {@code user} may remove all that is below {@code
   * directory}.
   */
  public static boolean isRemovableBy(String user, EntryRowOrBuilder directory) {
    return directory.getOwnerRemovable() && directory.getOwner().equals(user);
  }
}
