package io.spatefs.admin.time;

import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.TimeRepairPlan;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** Scans a namespace for times in the future, and chooses where they move. */
public final class RepairPlanner {
  /** A row's time may be this much later than every header's. Later ones were imported. */
  private static final long HEADER_LAG_MICROS = 60_000_000;

  /** The future times keep this much of their span, so that they stay distinct. */
  private static final long MIN_TARGET_SPAN_MICROS = 60_000_000;

  private final long nowMicros;
  private final long maxIssuedMicros;
  private final LongAccumulator lastPastMicros = new LongAccumulator(Math::max, 0);
  private final LongAccumulator firstFutureMicros = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator lastFutureMicros = new LongAccumulator(Math::max, 0);
  private final LongAdder futureCount = new LongAdder();

  private RepairPlanner(long nowMicros, long maxIssuedMicros) {
    this.nowMicros = nowMicros;
    this.maxIssuedMicros = maxIssuedMicros;
  }

  /**
   * Returns nothing unless the stored fleet time is after {@code nowMicros}.
   *
   * @param rowCounter receives the number of rows that have been scanned since its last call
   */
  public static Optional<TimeRepairPlan> createPlan(
      NamespaceRows rows, long nowMicros, int threadCount, LongConsumer rowCounter) {
    PartitionHeader[] headerArray = new PartitionHeader[rows.getPartitionCount()];
    TaskForker.runRange(
        threadCount,
        0,
        headerArray.length,
        partition ->
            headerArray[partition] =
                Messages.parse(PartitionHeader.parser(), rows.readHeader(partition)));
    List<PartitionHeader> headers = List.of(headerArray);
    long storedMicros = headers.stream().mapToLong(RepairPlanner::getLastMicros).max().orElse(0);
    if (storedMicros <= nowMicros) {
      return Optional.empty();
    }
    RepairPlanner planner = new RepairPlanner(nowMicros, storedMicros + HEADER_LAG_MICROS);
    planner.lastFutureMicros.accumulate(storedMicros);
    planner.firstFutureMicros.accumulate(storedMicros);
    TaskForker.runRange(
        threadCount,
        0,
        headers.size(),
        partition ->
            rows.scanRows(
                partition,
                KeyRange.ALL,
                (key, value) -> {
                  StoredTimes.mapRow(key, value, planner::recordTime, LongUnaryOperator.identity());
                  rowCounter.accept(1);
                }));
    int lastEpoch = headers.stream().mapToInt(PartitionHeader::getTimeEpoch).max().orElse(0);
    return Optional.of(planner.chooseTarget().setTimeEpoch(lastEpoch + 1).build());
  }

  private static long getLastMicros(PartitionHeader header) {
    return Math.max(
        header.getFleetTimeMicros(),
        Math.max(header.getCreationWatermarkMicros(), header.getOutcomeHorizonMicros()));
  }

  private long recordTime(long micros) {
    if (micros <= nowMicros) {
      lastPastMicros.accumulate(micros);
    } else if (micros <= maxIssuedMicros) {
      firstFutureMicros.accumulate(micros);
      lastFutureMicros.accumulate(micros);
      futureCount.increment();
    }
    return micros;
  }

  /** Shifts the future times to end now, and compresses them if they would pass an earlier time. */
  private TimeRepairPlan.Builder chooseTarget() {
    long spanMicros = lastFutureMicros.get() - firstFutureMicros.get();
    long minStartMicros = lastPastMicros.get() + 1;
    long endMicros =
        Math.max(nowMicros, minStartMicros + Math.min(spanMicros, MIN_TARGET_SPAN_MICROS));
    return TimeRepairPlan.newBuilder()
        .setNowMicros(nowMicros)
        .setSourceStartMicros(firstFutureMicros.get())
        .setSourceEndMicros(lastFutureMicros.get())
        .setTargetStartMicros(Math.max(minStartMicros, endMicros - spanMicros))
        .setTargetEndMicros(endMicros)
        .setTimestampCount(futureCount.sum());
  }
}
