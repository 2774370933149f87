package io.spatefs.namenode.coherence;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.MetadataCache;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.wire.Invalidation;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RetainedCopies;
import java.util.List;
import java.util.function.IntPredicate;

/** The sharer's side of an invalidation: this instance's copies of other owners' entries. */
public final class SharedCopies {
  /** Bounds the size of an acknowledgement, and the time for which a takeover's writes wait. */
  private static final int MAX_RETAINED_ENTRY_COUNT = 2048;

  private final long instanceId;
  private final MetadataCache cache;
  private final IntPredicate isOwned;

  public SharedCopies(long instanceId, MetadataCache cache, IntPredicate isOwned) {
    this.instanceId = instanceId;
    this.cache = cache;
    this.isOwned = isOwned;
  }

  /**
   * Drops the copies that {@code invalidation} names, and adds those that are kept across a
   * takeover to {@code acknowledgement} (C5). A delayed invalidation may name a partition that is
   * now owned, whose cache holds no copies.
   */
  public void invalidate(Invalidation invalidation, PeerMessage.Builder acknowledgement) {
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
    int remainingCount = MAX_RETAINED_ENTRY_COUNT;
    for (int partition : invalidation.getWholePartitionsList()) {
      List<EntryKey> keys =
          isOwned.test(partition) ? List.of() : cache.retainRecentCopies(partition, remainingCount);
      if (!keys.isEmpty()) {
        remainingCount -= keys.size();
        var retained =
            RetainedCopies.newBuilder().setInstanceId(instanceId).setPartition(partition);
        for (EntryKey key : keys) {
          retained.addDirectoryIds(key.directoryId()).addNames(key.name().encode());
        }
        acknowledgement.addRetainedCopies(retained);
      }
    }
  }
}
