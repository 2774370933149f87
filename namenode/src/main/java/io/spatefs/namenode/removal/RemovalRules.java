package io.spatefs.namenode.removal;

import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReplyOrBuilder;

/**
 * The permission rule of a recursive delete, for one user: every directory that is not empty needs
 * full access, and the consent of its sticky bit.
 */
public record RemovalRules(Principal remover) {
  private static final int FULL_ACCESS = 7;
  private static final int STICKY = 01000;

  /** Returns the owner that every entry of {@code directory} must have, or the empty string. */
  public String getRequiredOwner(EntryRow directory) {
    return (directory.getMode() & STICKY) == 0
            || remover.superuser()
            || remover.user().equals(directory.getOwner())
        ? ""
        : remover.user();
  }

  /** Returns whether nothing below {@code entry} has to be checked. */
  public boolean isProvenRemovable(EntryRow entry) {
    return remover.superuser() || RemovableSubtrees.isCompatibleChild(remover.user(), entry);
  }

  /** Returns whether some content would make {@code directory} an obstacle. */
  boolean isRestricted(EntryRow directory) {
    return !remover.hasAccess(directory, FULL_ACCESS) || !getRequiredOwner(directory).isEmpty();
  }

  /** Returns whether {@code entry} makes {@code directory}, which holds it, an obstacle. */
  boolean isObstacle(EntryRow directory, EntryRow entry) {
    return isObstacle(directory, true, !entry.getOwner().equals(remover.user()));
  }

  /** Returns whether the entries in {@code summary} make {@code directory} an obstacle. */
  public boolean isObstacle(EntryRow directory, PartitionReplyOrBuilder summary) {
    return isObstacle(directory, summary.getEntryCount() > 0, summary.getHasForeignEntry());
  }

  private boolean isObstacle(EntryRow directory, boolean populated, boolean hasForeignEntry) {
    return (populated && !remover.hasAccess(directory, FULL_ACCESS))
        || (hasForeignEntry && !getRequiredOwner(directory).isEmpty());
  }
}
