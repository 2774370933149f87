package io.spatefs.admin.salvage;

import io.spatefs.admin.fsck.IdSet;
import io.spatefs.admin.salvage.ResolvedEntries.Location;
import io.spatefs.protocol.HardLinks;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A salvage can revive one row of a file that has since been deleted or restored in another shard.
 * The expiry of a second row in the trash would delete the blobs of the first.
 */
final class TrashRepair {
  private TrashRepair() {}

  /** Returns the trash rows of the files that have another row which is not {@code removed}. */
  static Set<Location> findRedundantRows(ResolvedEntries entries, Predicate<Location> removed) {
    IdSet visitedIds = new IdSet();
    entries.scanEntries(
        (location, entry) -> {
          if (!HardLinks.isLink(entry) && !removed.test(location)) {
            visitedIds.addRun(IdSet.toPosition(entry.getId()), 1, _ -> {});
          }
        });
    Set<Location> redundant = new HashSet<>();
    entries.scanTrashedEntries(
        (location, file) ->
            visitedIds.addRun(IdSet.toPosition(file.getId()), 1, _ -> redundant.add(location)));
    return redundant;
  }
}
