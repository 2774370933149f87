package io.spatefs.platform.local;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Zones;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How {@link LocalCluster#start} differs from the defaults. Settings are saved with the cluster.
 */
public final class ClusterOptions {
  private static final int MAX_ZONE_COUNT = 9;

  private final Map<Setting, String> overrides = new EnumMap<>(Setting.class);
  private @Nullable Integer basePort;
  private int zoneCount;
  private boolean detached;
  private boolean storeOnly;

  public ClusterOptions set(Setting setting, Object value) {
    overrides.put(setting, value.toString());
    return this;
  }

  /** Fixes the number of namenodes. */
  public ClusterOptions setInstanceCount(int instanceCount) {
    return set(Setting.MIN_INSTANCES, instanceCount).set(Setting.MAX_INSTANCES, instanceCount);
  }

  /**
   * For a cluster that runs for a minute or two on few cores, where a dozen optimizing compilers
   * cost more CPU than they save. It lowers peak throughput; see journal/local-cluster.md.
   */
  public ClusterOptions disableOptimizingCompiler() {
    for (Setting setting : List.of(Setting.LOCAL_JVM_OPTIONS, Setting.INSTANCE_JVM_OPTIONS)) {
      overrides.merge(
          setting, "-XX:TieredStopAtLevel=1", (existing, added) -> existing + " " + added);
    }
    return this;
  }

  /** Sets the first port of a new cluster. By default it takes free ports. */
  public ClusterOptions setBasePort(@Nullable Integer basePort) {
    this.basePort = basePort;
    return this;
  }

  /** Divides a new cluster into zones, each with a store node and an invoker. */
  public ClusterOptions setZoneCount(int zoneCount) {
    if (zoneCount < Zones.MIN_COUNT || zoneCount > MAX_ZONE_COUNT) {
      throw new IllegalArgumentException(
          "--zones is %d; expected %d to %d".formatted(zoneCount, Zones.MIN_COUNT, MAX_ZONE_COUNT));
    }
    this.zoneCount = zoneCount;
    return this;
  }

  /** Starts the processes in sessions of their own, so that they outlive the terminal. */
  public ClusterOptions setDetached(boolean detached) {
    this.detached = detached;
    return this;
  }

  /** Starts only the store nodes, for a bulk import or a restore. */
  public ClusterOptions setStoreOnly(boolean storeOnly) {
    this.storeOnly = storeOnly;
    return this;
  }

  public Map<Setting, String> getOverrides() {
    return Collections.unmodifiableMap(overrides);
  }

  @Nullable Integer getBasePort() {
    return basePort;
  }

  /** Returns 0 if no count was set. */
  int getZoneCount() {
    return zoneCount;
  }

  boolean isStoreOnly() {
    return storeOnly;
  }

  boolean isDetached() {
    return detached;
  }
}
