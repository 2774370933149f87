package io.spatefs.fuse.name;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.wire.Attributes;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The last exact attributes of directories. A permission check may get them again although the
 * times have changed, since it ignores those. See journal/busy-directories.md. Thread-safe.
 */
public final class RecentDirectoryStats {
  /** A path walk then fetches the times again, because the kernel caches only exact attributes. */
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private static final int MAX_COUNT = 4096;

  private record RecentStat(Attributes entry, Stat stat, long readNanos) {}

  private final Cache<Long, RecentStat> statsById =
      CacheBuilder.newBuilder().maximumSize(MAX_COUNT).build();

  void putStat(Attributes entry, Stat stat) {
    statsById.put(entry.getId(), new RecentStat(entry, stat, System.nanoTime()));
  }

  /** Returns null unless the last result was derived from exactly {@code entry}. */
  @Nullable Stat findStat(Attributes entry, boolean anyAge) {
    RecentStat recent = statsById.getIfPresent(entry.getId());
    return recent != null
            && recent.entry.equals(entry)
            && (anyAge || System.nanoTime() - recent.readNanos < MAX_AGE.toNanos())
        ? recent.stat
        : null;
  }
}
