package io.spatefs.namenode.grant;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the caches that ask twice between two changes of others. With a grant, such a cache would
 * have had a hit before its invalidation.
 */
final class RepeatedReaders {
  /** The caches that have asked since the last change by another. Null while there is none. */
  private @Nullable LongSet cacheIds;

  /** Returns true if {@code cacheId} has asked before, and no other has made a change since. */
  boolean recordRead(long cacheId) {
    if (cacheIds == null) {
      cacheIds = new LongOpenHashSet(2);
    }
    return !cacheIds.add(cacheId);
  }

  /** {@code cacheId} is that of the writer, or 0. */
  void recordChange(long cacheId) {
    boolean writerHasAsked = cacheIds != null && cacheIds.contains(cacheId);
    cacheIds = null;
    if (writerHasAsked) {
      recordRead(cacheId);
    }
  }

  int countCaches() {
    return cacheIds == null ? 0 : cacheIds.size();
  }
}
