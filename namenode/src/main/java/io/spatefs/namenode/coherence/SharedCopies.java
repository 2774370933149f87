package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.MetadataCache;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.wire.Invalidation;
import java.util.function.IntPredicate;

/** The sharer's side of an invalidation: this instance's copies of other owners' entries. */
public final class SharedCopies {
  private final MetadataCache cache;
  private final IntPredicate isOwned;

  public SharedCopies(MetadataCache cache, IntPredicate isOwned) {
    this.cache = cache;
    this.isOwned = isOwned;
  }

  /** A delayed invalidation may name a partition that is now owned; its cache holds no copies. */
  public void invalidate(Invalidation invalidation) {
    for (int index = 0; index < invalidation.getPartitionsCount(); index++) {
      int partition = invalidation.getPartitions(index);
      if (!isOwned.test(partition)) {
        cache
            .getPartition(partition)
            .invalidate(
                new EntryKey(
                    invalidation.getDirectoryIds(index),
                    Name.decode(invalidation.getNames(index))));
      }
    }
    for (int partition : invalidation.getWholePartitionsList()) {
      if (!isOwned.test(partition)) {
        cache.dropPartition(partition);
      }
    }
  }
}
