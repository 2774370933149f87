package io.spatefs.namenode;

import io.spatefs.namenode.fragment.SplitPolicy;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.time.Duration;

/**
 * The bounds and modes of a namenode.
 *
 * @param cacheBytes bound of the cache and the sharer tables together
 * @param nameScanSize the names that one scan reads for a directory's filter
 * @param splitThreshold the new names within {@link SplitPolicy#WINDOW_SECONDS} at which a
 *     directory is split, or 0 for never
 */
public record NamenodeOptions(
    int partitionCount,
    int shardCount,
    long cacheBytes,
    int maxPendingOperations,
    int maxClientConnections,
    int nameScanSize,
    int maxDirectInvalidations,
    int splitThreshold,
    Duration outcomeRetention,
    boolean trashEnabled) {

  /** Takes a few milliseconds of a store thread, and returns 16 KiB. */
  private static final int NAME_SCAN_SIZE = 8192;

  public static NamenodeOptions from(Settings settings) {
    return new NamenodeOptions(
        settings.getInt(Setting.PARTITION_COUNT, 1, Partitioning.MAX_PARTITION_COUNT),
        settings.getInt(Setting.SHARD_COUNT, 1, Partitioning.MAX_PARTITION_COUNT),
        (long) settings.getInt(Setting.CACHE_MEBIBYTES, 0, 1 << 20) << 20,
        settings.getInt(Setting.MAX_PENDING_OPERATIONS, 4, 10_000_000),
        settings.getInt(Setting.MAX_CLIENT_CONNECTIONS, 1, 10_000_000),
        NAME_SCAN_SIZE,
        settings.getInt(Setting.MAX_DIRECT_INVALIDATIONS, 0, Integer.MAX_VALUE),
        settings.getInt(Setting.SPLIT_RATE, 0, 10_000_000) * SplitPolicy.WINDOW_SECONDS,
        settings.getDuration(Setting.OUTCOME_RETENTION),
        settings.getBoolean(Setting.TRASH_ENABLED));
  }
}
