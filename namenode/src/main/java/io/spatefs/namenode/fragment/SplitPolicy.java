package io.spatefs.namenode.fragment;

import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;

/** Decides from the rate of new names which directories to split. See journal/fragments.md. */
public final class SplitPolicy {
  /** A split is permanent, so a short burst of a few hundred names must not cause one. */
  public static final int WINDOW_SECONDS = 4;

  private static final long WINDOW_NANOS = Duration.ofSeconds(WINDOW_SECONDS).toNanos();

  /** A split turns a rename within the directory into a two-phase commit. */
  private static final double INTERNAL_RENAME_COST = 14;

  private static final int FILE_FRAGMENT_COUNT = 16;

  /** A subdirectory stays in its entry's fragment, which thus gets the load below it too. */
  private static final int SUBDIRECTORY_FRAGMENT_COUNT = 64;

  private final int threshold;
  private Long2ObjectMap<Additions> additionsByDirectory = new Long2ObjectOpenHashMap<>();
  private long windowStartNanos;

  private static final class Additions {
    int count;
    int internalRenameCount;
  }

  public SplitPolicy(int threshold) {
    this.threshold = threshold;
  }

  /** Counts a new name. Returns whether its directory should be split. */
  public boolean recordAddition(long directoryId, boolean internalRename, long nowNanos) {
    if (threshold == 0) {
      return false;
    }
    if (additionsByDirectory.isEmpty() || nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      additionsByDirectory = new Long2ObjectOpenHashMap<>();
    }
    Additions additions = additionsByDirectory.computeIfAbsent(directoryId, _ -> new Additions());
    additions.count++;
    additions.internalRenameCount += internalRename ? 1 : 0;
    if (additions.count
        < threshold
            * (1 + INTERNAL_RENAME_COST * additions.internalRenameCount / additions.count)) {
      return false;
    }
    additionsByDirectory.remove(directoryId);
    return true;
  }

  /** Returns the number of fragments for a directory with this sample of entries. */
  public static int selectFragmentCount(List<EntryRow> sample) {
    long subdirectoryCount =
        sample.stream().filter(entry -> entry.getType() == EntryType.DIRECTORY).count();
    return 2 * subdirectoryCount > sample.size()
        ? SUBDIRECTORY_FRAGMENT_COUNT
        : FILE_FRAGMENT_COUNT;
  }
}
