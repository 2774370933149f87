package io.spatefs.simulation.cluster;

import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.simulation.runtime.Scheduler;
import java.util.List;

/**
 * The configuration and the environment of a simulated cluster.
 *
 * @param nameScanSize the names that one scan reads for a directory's filter
 * @param latencyNanos the mean one-way delay between processes
 * @param storeLatencyNanos the mean one-way delay to the store
 * @param iterationNanos how long an input waits for others to join its loop iteration
 * @param maxSkewMicros the largest initial error of a wall clock
 * @param maxDrift the largest relative error of a clock's rate
 */
public record ClusterOptions(
    Settings settings,
    long cacheBytes,
    int nameScanSize,
    long latencyNanos,
    long storeLatencyNanos,
    long iterationNanos,
    long maxSkewMicros,
    double maxDrift) {
  private static final int MAX_DRAWN_SPLIT_RATE = 4;

  /**
   * Returns production defaults with a fixed fleet, no spares, exact clocks and a 2 ms round trip.
   */
  public static ClusterOptions createDefault(int instanceCount, int partitionCount) {
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.COORDINATOR_ADDRESSES, "coordinator0:1,coordinator1:1,coordinator2:1")
            .with(Setting.PARTITION_COUNT, partitionCount)
            .with(Setting.DEPLOYMENT_COUNT, 1)
            .with(Setting.SPARE_COUNT, 0)
            .with(Setting.MIN_INSTANCES, instanceCount)
            .with(Setting.MAX_INSTANCES, instanceCount);
    return new ClusterOptions(
        settings,
        1 << 28,
        NamenodeOptions.from(settings).nameScanSize(),
        1_000_000,
        1_500_000,
        10_000,
        0,
        0);
  }

  /** Draws a small cluster. Each bound is sometimes tiny, so that the code behind it runs. */
  public static ClusterOptions drawOptions(Scheduler scheduler) {
    int instanceCount = scheduler.drawElement(List.of(1, 2, 2, 3, 3, 4, 6));
    Settings settings =
        createDefault(instanceCount, scheduler.drawElement(List.of(1, 2, 3, 4, 4, 8, 8, 16)))
            .settings
            .with(Setting.MAX_INSTANCES, instanceCount + scheduler.getRandom().nextInt(3))
            .with(Setting.TARGET_RATE, scheduler.drawElement(List.of(10, 20_000)))
            .with(Setting.SCALE_IN_DELAY, "1s")
            .with(Setting.SPARE_COUNT, scheduler.drawElement(List.of(0, 1, 3)))
            .with(
                Setting.SPLIT_RATE,
                scheduler.drawElement(List.of(0, 0, 1, 1, 2, MAX_DRAWN_SPLIT_RATE)))
            .with(Setting.MAX_DIRECT_INVALIDATIONS, instanceCount == 4 ? 0 : 2)
            .with(Setting.TRASH_ENABLED, instanceCount != 3)
            .with(Setting.INSTANCE_LIFETIME, scheduler.drawBoolean(0.15) ? "3s" : "15m")
            .with(Setting.LEASE_DURATION, scheduler.drawBoolean(0.4) ? "100ms" : "250ms")
            .with(Setting.MAX_PENDING_OPERATIONS, scheduler.drawBoolean(0.1) ? 4 : 20_000)
            .with(Setting.OUTCOME_RETENTION, scheduler.drawBoolean(0.15) ? "1s" : "10m")
            .with(Setting.CLIENT_DEADLINE, scheduler.drawBoolean(0.2) ? "700ms" : "2m")
            .with(Setting.CLIENT_BUSY_RATE, scheduler.drawElement(List.of(0, 0, 50, 500)))
            .with(Setting.COORDINATOR_QUERY_RATE, scheduler.drawBoolean(0.1) ? 200 : 10_000);
    return new ClusterOptions(
        settings,
        scheduler.drawElement(List.of(0, 2_000, 8_000, 1 << 28, 1 << 28, 1 << 28)),
        scheduler.drawElement(List.of(1, 1, 2, 40, 8192, 8192)),
        scheduler.drawNanos(50_000, 4_000_000),
        scheduler.drawNanos(100_000, 8_000_000),
        scheduler.drawNanos(5_000, 1_000_000),
        scheduler.drawElement(List.of(0, 5_000, 5_000_000)),
        scheduler.drawElement(List.of(0.0, 0.02)));
  }

  /** Makes the namenodes use the production store client, and three nodes on the network. */
  public ClusterOptions withStoreNodes() {
    return withSetting(Setting.STORE_ADDRESSES, "store0:1,store1:1,store2:1")
        .withSetting(Setting.SHARD_COUNT, Math.min(3, getNamenodeOptions().partitionCount()));
  }

  public ClusterOptions withSetting(Setting setting, Object value) {
    return new ClusterOptions(
        settings.with(setting, value),
        cacheBytes,
        nameScanSize,
        latencyNanos,
        storeLatencyNanos,
        iterationNanos,
        maxSkewMicros,
        maxDrift);
  }

  /** Puts each coordinator into a zone of its own, with a machine for namenodes. */
  public ClusterOptions withZones() {
    return withSetting(Setting.ZONES, "coordinator0=a,coordinator1=b,coordinator2=c");
  }

  public NamenodeOptions getNamenodeOptions() {
    NamenodeOptions configured = NamenodeOptions.from(settings);
    int splitRate = settings.getInt(Setting.SPLIT_RATE, 0, Integer.MAX_VALUE);
    return new NamenodeOptions(
        configured.partitionCount(),
        configured.shardCount(),
        cacheBytes,
        configured.maxPendingOperations(),
        configured.maxClientConnections(),
        nameScanSize,
        configured.maxDirectInvalidations(),

        // The random workload has few names, so the lowest rates stand for that many names.
        splitRate <= MAX_DRAWN_SPLIT_RATE ? splitRate : configured.splitThreshold(),
        configured.outcomeRetention(),
        configured.trashEnabled());
  }
}
