package io.spatefs.store;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.store.raft.Timing;
import java.time.Duration;

/** The validated settings of a store node that may change between restarts. */
public record StoreTuning(
    long cacheBytes,
    long snapshotLogBytes,
    Duration electionTimeout,
    Duration batchInterval,
    Duration rebuildDelay,
    long rebuildBytesPerSecond) {
  public static StoreTuning fromSettings(Settings settings) {
    return new StoreTuning(
        (long) settings.getInt(Setting.STORE_CACHE_MEBIBYTES, 8, 1 << 22) << 20,
        (long) settings.getInt(Setting.STORE_SNAPSHOT_MEBIBYTES, 1, 1 << 16) << 20,
        readDuration(settings, Setting.STORE_ELECTION_TIMEOUT, 300, 60_000),
        readDuration(settings, Setting.STORE_BATCH_INTERVAL, 0, 100),
        readDuration(
            settings, Setting.STORE_REBUILD_DELAY, 1_000, Duration.ofDays(100_000).toMillis()),
        (long) settings.getInt(Setting.STORE_REBUILD_RATE, 1, 1 << 16) << 20);
  }

  public Timing getTiming() {
    return new Timing(electionTimeout);
  }

  private static Duration readDuration(
      Settings settings, Setting setting, long minMillis, long maxMillis) {
    Duration duration = settings.getDuration(setting);
    if (duration.toMillis() < minMillis || duration.toMillis() > maxMillis) {
      throw new ConfigurationException(
          "%s is '%s'; expected %dms to %dms"
              .formatted(setting.getKey(), settings.getString(setting), minMillis, maxMillis));
    }
    return duration;
  }
}
