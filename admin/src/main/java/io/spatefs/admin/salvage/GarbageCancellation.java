package io.spatefs.admin.salvage;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.spatefs.admin.salvage.ResolvedEntries.Location;
import io.spatefs.admin.salvage.ResolvedEntries.QueuedGarbage;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Garbage;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * A salvage can revive the entry of a file that has since been deleted or overwritten in another
 * shard. The collector must not process the garbage records of those later changes.
 */
final class GarbageCancellation {
  private GarbageCancellation() {}

  /** Returns the records whose contents may be in use by an entry that is not {@code removed}. */
  static Set<QueuedGarbage> findUsedGarbage(ResolvedEntries entries, Predicate<Location> removed) {
    ListMultimap<Long, QueuedGarbage> recordsByFileId =
        Multimaps.index(entries.listGarbage(), queued -> queued.garbage().getFileId());
    Set<QueuedGarbage> usedRecords = ConcurrentHashMap.newKeySet();
    if (!recordsByFileId.isEmpty()) {
      BiConsumer<Location, EntryRow> visitor =
          (location, entry) -> {
            for (QueuedGarbage queued : recordsByFileId.get(entry.getId())) {
              if (mayUse(location, entry, queued) && !removed.test(location)) {
                usedRecords.add(queued);
              }
            }
          };
      entries.scanEntries(visitor);
      entries.scanTrashedEntries(visitor);
    }
    return usedRecords;
  }

  private static boolean mayUse(Location location, EntryRow entry, QueuedGarbage queued) {
    if (HardLinks.isLink(entry) || !entry.hasContent()) {
      return false;
    }
    Garbage garbage = queued.garbage();
    long version = entry.getContent().getVersion();
    // A record of format 1 has the version 0.
    if (garbage.getVersion() == 0 || version < garbage.getVersion()) {
      return true;
    }
    // The release of detached pages replaces pages, and keeps the version. Within one partition,
    // a salvage keeps both the record and the changed entry, or neither.
    return version == garbage.getVersion()
        && location.partition() != queued.partition()
        && garbage.getPagesCount() + garbage.getSubtreesCount() > 0;
  }
}
