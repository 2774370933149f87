package io.spatefs.client.content;

import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.CutBounds;
import io.spatefs.protocol.wire.Garbage;
import java.util.Map;
import java.util.Set;

/**
 * The {@linkplain CollectionHold holds} as a collector sees them. They apply only to the garbage
 * records that were fetched before the holds were read, because those precede any later cut.
 */
public final class CollectionHolds {
  public static final CollectionHolds NONE = new CollectionHolds(false, Map.of());

  private final boolean suspended;
  private final Map<Long, CutBounds> cutsById;

  public CollectionHolds(boolean suspended, Map<Long, CutBounds> cutsById) {
    this.suspended = suspended;
    this.cutsById = Map.copyOf(cutsById);
  }

  /** Returns whether a hold has not named its cut, so that it may need any record. */
  public boolean isSuspended() {
    return suspended;
  }

  /** Returns the ids of the holds that name a cut. An id is never reused. */
  public Set<Long> getIds() {
    return cutsById.keySet();
  }

  /**
   * Returns whether a cut may use the contents of {@code garbage}, a record of {@code partition}.
   */
  public boolean needs(int partition, Garbage garbage) {
    return suspended || cutsById.values().stream().anyMatch(cut -> mayUse(cut, partition, garbage));
  }

  private static boolean mayUse(CutBounds cut, int partition, Garbage garbage) {
    int allocator = (int) (garbage.getFileId() % Partitioning.MAX_PARTITION_COUNT);
    if (Math.max(allocator, partition) >= cut.getIdCountsCount()) {
      // A check of another cluster has a hold until it finds that the directory is not its own.
      return true;
    }
    return garbage.getTimestampMicros() >= cut.getFleetTimeMicros(partition)
        && garbage.getFileId() / Partitioning.MAX_PARTITION_COUNT <= cut.getIdCounts(allocator);
  }
}
