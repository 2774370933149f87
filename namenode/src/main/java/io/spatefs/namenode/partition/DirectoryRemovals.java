package io.spatefs.namenode.partition;

import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionHeader;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * A superset of the directories whose children in one partition were inspected or reclaimed, in any
 * epoch (L8). Creation times serve only as stored labels, so no clock has to be right. See
 * journal/removed-directories.md.
 */
final class DirectoryRemovals {
  private static final int MAX_RECENT_COUNT = 256;

  private final PartitionHeader.Builder header;

  /** The creation times of this epoch's last directories, by id. Oldest first. */
  private final Long2LongLinkedOpenHashMap recent = new Long2LongLinkedOpenHashMap(0);

  /** The largest creation time of the directories that are not in {@link #recent}. */
  private long watermarkMicros;

  DirectoryRemovals(PartitionHeader.Builder header) {
    this.header = header;
    watermarkMicros =
        header.hasRemovalWatermarkMicros() ? header.getRemovalWatermarkMicros() : Long.MIN_VALUE;
  }

  /** Changes the header, so later epochs know of {@code directory} from the next commit on. */
  void add(EntryRow directory) {
    header.setRemovalWatermarkMicros(
        Math.max(header.getRemovalWatermarkMicros(), directory.getCreationTimeMicros()));
    recent.putIfAbsent(directory.getId(), directory.getCreationTimeMicros());
    if (recent.size() > MAX_RECENT_COUNT) {
      watermarkMicros = Math.max(watermarkMicros, recent.removeFirstLong());
    }
  }

  boolean mayContain(EntryRow directory) {
    return directory.getCreationTimeMicros() <= watermarkMicros
        || recent.containsKey(directory.getId());
  }
}
