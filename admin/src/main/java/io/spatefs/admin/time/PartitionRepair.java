package io.spatefs.admin.time;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.protocol.CallerIdTimes;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.TimeRepairPlan;
import org.jspecify.annotations.Nullable;

/** Applies a {@link TimeRepairPlan} to one partition that no namenode serves (T2). */
public final class PartitionRepair {
  private final TimeRepairPlan plan;
  private final @Nullable CompressedTimes compressedTimes;

  /** Stores rewritten rows. */
  public interface RowWriter {
    /** Any commit that ends with this row must also store {@code header}. */
    void writeRow(ByteString key, ByteString value, PartitionHeader header);
  }

  public PartitionRepair(TimeRepairPlan plan) {
    this(plan, null);
  }

  /** Without {@code compressedTimes}, times are mapped linearly. */
  PartitionRepair(TimeRepairPlan plan, @Nullable CompressedTimes compressedTimes) {
    this.plan = plan;
    this.compressedTimes = compressedTimes;
  }

  /**
   * Rewrites the rows that an interrupted run has not, and returns the header to commit with the
   * last of them. Outcomes stay under their keys, where a retry finds them.
   */
  public PartitionHeader repairRows(
      NamespaceRows rows, int partition, PartitionHeader header, RowWriter writer) {
    if (header.getTimeEpoch() == plan.getTimeEpoch()) {
      return header;
    }
    // The source and the target may overlap, so no row may be mapped twice.
    ByteString startKey = header.getTimeRepair().getResumeKey();
    rows.scanRows(
        partition,
        new KeyRange(startKey, KeyRange.ALL.end()),
        (key, value) -> {
          ByteString mapped = StoredTimes.mapRow(key, value, this::mapTimestamp, this::limitTime);
          if (!mapped.equals(value)) {
            var progress = plan.toBuilder().setResumeKey(KeyRange.ofKey(key).end());
            writer.writeRow(key, mapped, header.toBuilder().setTimeRepair(progress).build());
          }
        });
    return CallerIdTimes.retainExpiredTimes(header, plan.getNowMicros())
        .clearTimeRepair()
        .clearLastPurgeMicros()
        .clearTrashQueues()
        .addAllTrashQueues(
            header.getTrashQueuesList().stream()
                .map(queue -> queue.toBuilder().clearOldestMicros().build())
                .toList())
        .setTimeEpoch(plan.getTimeEpoch())
        .setOutcomeHorizonMicros(Math.min(header.getOutcomeHorizonMicros(), plan.getNowMicros()))
        .setNewestOutcomeMicros(Math.min(header.getNewestOutcomeMicros(), plan.getNowMicros()))
        .setRetryWatermarkMicros(Math.min(header.getRetryWatermarkMicros(), plan.getNowMicros()))
        .setCreationWatermarkMicros(limitTime(header.getCreationWatermarkMicros()))
        .setRemovalWatermarkMicros(limitTime(header.getRemovalWatermarkMicros()))
        .setFleetTimeMicros(plan.getTargetEndMicros())
        .build();
  }

  /** Keeps the order of any two times that a namenode has issued. */
  private long mapTimestamp(long micros) {
    if (micros < plan.getSourceStartMicros() || micros > plan.getSourceEndMicros()) {
      return micros;
    }
    if (compressedTimes != null) {
      return compressedTimes.mapTime(micros);
    }
    double sourceSpan = Math.max(1, plan.getSourceEndMicros() - plan.getSourceStartMicros());
    double scale = (plan.getTargetEndMicros() - plan.getTargetStartMicros()) / sourceSpan;
    return Math.min(
        plan.getTargetEndMicros(),
        plan.getTargetStartMicros() + (long) ((micros - plan.getSourceStartMicros()) * scale));
  }

  /** Returns an upper bound of both the true time and the mapped time of {@code micros}. */
  private long limitTime(long micros) {
    return micros <= plan.getNowMicros() ? micros : plan.getTargetEndMicros();
  }
}
