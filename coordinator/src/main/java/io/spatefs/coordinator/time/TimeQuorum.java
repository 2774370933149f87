package io.spatefs.coordinator.time;

import io.spatefs.coordinator.RunningClock;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.FleetClock;
import io.spatefs.protocol.wire.CoordinatorHeartbeat;
import io.spatefs.protocol.wire.Renewal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Derives fleet time from a majority of clocks, so that no single clock can move it (T1). It
 * follows the median of the coordinators' wall clocks. Where that is behind a time that has been
 * issued, it continues from the issued time at the median rate of their monotonic clocks.
 */
public final class TimeQuorum {
  private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofMillis(1_500).toNanos();

  /**
   * An instance may have its time from a coordinator whose monotonic clock is fast. Adopting that
   * small lead would accumulate it.
   */
  private static final long MAX_IGNORED_LEAD_MICROS = 250_000;

  /** Not advanced by the local clock, so each is a lower bound whatever that clock does. */
  private record Sample(long wallClockMicros, long fleetTimeMicros, long receivedNanos) {}

  private final EventLoop loop;
  private final RunningClock clock;
  private final FleetClock fleetClock;
  private final int coordinatorCount;

  /** By coordinator index. A sole coordinator has the instances' fastest clock at index 1. */
  private final Map<Integer, Sample> peers = new HashMap<>();

  private long medianMicros;
  private long medianNanos;

  public TimeQuorum(EventLoop loop, RunningClock clock, int coordinatorCount) {
    this.loop = loop;
    this.clock = clock;
    this.coordinatorCount = coordinatorCount;
    fleetClock = new FleetClock(loop);
  }

  /** Returns 0 until a majority's clocks or an instance's fleet time have been received. */
  public long getFleetTimeMicros() {
    return fleetClock.getMicros();
  }

  /** Returns the median wall clock, or 0 until a majority's clocks have been received. */
  public long getWallClockMicros() {
    return medianMicros == 0 ? 0 : medianMicros + (clock.getNanos() - medianNanos) / 1_000;
  }

  public CoordinatorHeartbeat.Builder addClocks(CoordinatorHeartbeat.Builder heartbeat) {
    return heartbeat
        .setWallClockMicros(loop.getWallClockMicros())
        .setFleetTimeMicros(fleetClock.getMicros());
  }

  public void recordHeartbeat(CoordinatorHeartbeat heartbeat) {
    peers.put(
        heartbeat.getSender().getIndex(),
        new Sample(
            heartbeat.getWallClockMicros(),
            heartbeat.getFleetTimeMicros(),
            loop.getMonotonicNanos()));
    updateTime();
  }

  public void recordRenewal(Renewal renewal) {
    if (renewal.getFleetTimeMicros() > fleetClock.getMicros() + MAX_IGNORED_LEAD_MICROS) {
      fleetClock.addSample(renewal.getFleetTimeMicros());
    }
    if (coordinatorCount == 1) {
      Sample sample = new Sample(renewal.getWallClockMicros(), 0, loop.getMonotonicNanos());
      peers.merge(
          1,
          sample,
          (old, _) -> isRecent(old) && old.wallClockMicros > sample.wallClockMicros ? old : sample);
      updateTime();
    }
  }

  /** Must be called several times a second, which keeps the time running without a majority. */
  public void updateTime() {
    List<Sample> samples = new ArrayList<>(peers.values().stream().filter(this::isRecent).toList());
    samples.add(new Sample(loop.getWallClockMicros(), fleetClock.getMicros(), 0));
    int majority = coordinatorCount / 2 + 1;
    if (samples.size() >= Math.max(2, majority)) {
      List<Long> votes = sortValues(samples, Sample::wallClockMicros);
      int middle = votes.size() / 2;
      // The previous median breaks a tie. Without one the slower clock wins, because only a step
      // forward needs no repair.
      medianMicros =
          votes.size() % 2 == 1
              ? votes.get(middle)
              : Math.clamp(getWallClockMicros(), votes.get(middle - 1), votes.get(middle));
      medianNanos = clock.getNanos();
      fleetClock.addSample(medianMicros);
      loop.setMedianWallClock(medianMicros);
    }
    fleetClock.addSample(
        samples.size() >= majority
            ? sortValues(samples, Sample::fleetTimeMicros).get(samples.size() - majority)
            : fleetClock.getMicros());
  }

  private static List<Long> sortValues(List<Sample> samples, ToLongFunction<Sample> field) {
    return samples.stream().map(field::applyAsLong).sorted().toList();
  }

  private boolean isRecent(Sample sample) {
    return loop.getMonotonicNanos() - sample.receivedNanos < MAX_SAMPLE_AGE_NANOS;
  }
}
