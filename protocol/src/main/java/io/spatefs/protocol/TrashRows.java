package io.spatefs.protocol;

import io.spatefs.protocol.wire.EntryRow;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** What namenodes, the collector and the offline tools agree on about the trash. */
public final class TrashRows {
  /** The retention where no directory has one, unless {@code content.retention} is set. */
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  public static final Duration MAX_RETENTION = Duration.ofDays(3650);

  private TrashRows() {}

  /** Returns the retention that a {@code Deletion.retention_seconds} stands for. */
  public static long getRetentionMicros(int retentionSeconds, long defaultMicros) {
    return retentionSeconds == 0 ? defaultMicros : TimeUnit.SECONDS.toMicros(retentionSeconds);
  }

  public static long countHeldBytes(EntryRow entry) {
    return ExtentMap.countDataBytes(entry.getContent().getExtentsList());
  }
}
