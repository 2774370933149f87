package io.spatefs.admin.time;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.TimeRepairPlan;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.StoreCut;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fits the times of a plan into a shorter target range by shortening the longest gaps between them.
 * Unlike scaling, this keeps distinct times distinct.
 *
 * <p>A resumed repair needs the original times, so they are stored in the root's partition, beyond
 * the range of every scan.
 */
final class CompressedTimes {
  /** Bounds the memory, and is less than the microseconds of the shortest compressed target. */
  private static final int MAX_TIME_COUNT = 1 << 24;

  private static final int TIMES_PER_ROW = 1 << 15;

  private final TimeRepairPlan plan;

  /** Ascending. */
  private final long[] sourceMicros;

  private final long[] targetMicros;

  private CompressedTimes(TimeRepairPlan plan, long[] sourceMicros) {
    this.plan = plan;
    this.sourceMicros = sourceMicros;
    targetMicros = new long[sourceMicros.length];
    // The largest limit of a gap with which the last time is in the target.
    long maxGapMicros = 0;
    for (long bit = Long.highestOneBit(getTargetSpan(plan)); bit > 0; bit >>= 1) {
      maxGapMicros |= fillTargets(maxGapMicros | bit) <= plan.getTargetEndMicros() ? bit : 0;
    }
    fillTargets(maxGapMicros);
  }

  /** Returns the last target. */
  private long fillTargets(long maxGapMicros) {
    targetMicros[0] = plan.getTargetStartMicros();
    for (int index = 1; index < sourceMicros.length; index++) {
      long gapMicros = sourceMicros[index] - sourceMicros[index - 1];
      targetMicros[index] = targetMicros[index - 1] + Math.min(gapMicros, maxGapMicros);
    }
    return targetMicros[targetMicros.length - 1];
  }

  private static long getTargetSpan(TimeRepairPlan plan) {
    return plan.getTargetEndMicros() - plan.getTargetStartMicros();
  }

  /** Adds the times of {@code plan} to {@code root}, unless it only shifts them or has too many. */
  static void storeTimes(
      NamespaceRows rows, TimeRepairPlan plan, int threadCount, PartitionLoader root) {
    if (plan.getSourceEndMicros() - plan.getSourceStartMicros() <= getTargetSpan(plan)
        || plan.getTimestampCount() > MAX_TIME_COUNT) {
      return;
    }
    LongStream.Builder collected = LongStream.builder().add(plan.getSourceStartMicros());
    LongUnaryOperator collector =
        micros -> {
          if (micros > plan.getSourceStartMicros() && micros <= plan.getSourceEndMicros()) {
            synchronized (collected) {
              collected.add(micros);
            }
          }
          return micros;
        };
    rows.scanAllPartitions(
        threadCount,
        KeyRange.ALL,
        (_, key, value) -> StoredTimes.mapRow(key, value, collector, LongUnaryOperator.identity()));
    long[] times = collected.build().sorted().toArray();
    for (int start = 0; start < times.length; start += TIMES_PER_ROW) {
      int count = Math.min(TIMES_PER_ROW, times.length - start);
      ByteBuffer value = ByteBuffer.allocate(count * Long.BYTES);
      value.asLongBuffer().put(times, start, count);
      root.addRow(Table.NAMESPACE, encodeKey(plan, start), ByteString.copyFrom(value));
    }
  }

  /** Returns null if {@link #storeTimes} has stored none. */
  static @Nullable CompressedTimes loadTimes(NamespaceRows rows, TimeRepairPlan plan) {
    LongStream.Builder times = LongStream.builder();
    for (int start = 0; ; start += TIMES_PER_ROW) {
      ByteString row = rows.readRow(Partitioning.ROOT_PARTITION, encodeKey(plan, start));
      if (row == null) {
        return start == 0 ? null : new CompressedTimes(plan, times.build().toArray());
      }
      for (ByteBuffer value = row.asReadOnlyByteBuffer(); value.hasRemaining(); ) {
        times.add(value.getLong());
      }
    }
  }

  /** Valid once the repair is complete. */
  void deleteTimes(PartitionLoader root) {
    for (int start = 0; start < sourceMicros.length; start += TIMES_PER_ROW) {
      root.deleteRow(Table.NAMESPACE, encodeKey(plan, start));
    }
  }

  /** {@code micros} must be in the plan's source range. */
  long mapTime(long micros) {
    int index = Arrays.binarySearch(sourceMicros, micros);
    return targetMicros[index >= 0 ? index : -index - 2];
  }

  private static ByteString encodeKey(TimeRepairPlan plan, int startIndex) {
    ByteBuffer suffix = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    suffix.putLong(plan.getNowMicros()).putInt(startIndex);
    return StoreCut.END_KEY.concat(ByteString.copyFrom(suffix.array()));
  }
}
