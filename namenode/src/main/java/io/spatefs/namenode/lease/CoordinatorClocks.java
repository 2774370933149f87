package io.spatefs.namenode.lease;

import io.spatefs.protocol.CacheLeases;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Grant;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The {@link QuorumClock} that the coordinators' grants carry. A mark is a renewal's sequence. */
final class CoordinatorClocks implements QuorumClock {
  /** Bounds the number of samples. A mark counts from the next sample, which is safe. */
  private static final long SAMPLE_INTERVAL_MICROS = 5_000;

  private final EventLoop loop;
  private final LongSupplier nextSequence;
  private final Runnable renewalRequester;
  private final List<Readings> coordinators;

  /** Each grant checks all keys. The thousands of partitions of one takeover share one. */
  private final Map<Timeout, SequencedSet<Waiter>> timeouts = new LinkedHashMap<>();

  private boolean checkScheduled;

  private record Timeout(long mark, long micros) {}

  private final class Waiter implements EventLoop.Timer {
    private final Timeout timeout;
    private final Runnable callback;
    private final SequencedSet<Waiter> waiters;

    Waiter(Timeout timeout, Runnable callback) {
      this.timeout = timeout;
      this.callback = callback;
      waiters = timeouts.computeIfAbsent(timeout, _ -> new LinkedHashSet<>());
      waiters.add(this);
    }

    @Override
    public void cancel() {
      if (waiters.remove(this) && waiters.isEmpty()) {
        timeouts.remove(timeout, waiters);
      }
    }
  }

  /** The readings of one coordinator's clock. */
  private static final class Readings {
    /** By the sequence of the renewal that they answered. */
    final NavigableMap<Long, Long> samples = new TreeMap<>();

    long registrationId;
    long clockId;
    long lastSequence;
    long lastMicros;

    void addGrant(long sequence, Grant grant) {
      if (sequence <= lastSequence) {
        return;
      }
      // Another process has another clock.
      if (grant.getPosition().getRegistrationId() != registrationId) {
        registrationId = grant.getPosition().getRegistrationId();
        samples.clear();
      }
      clockId = grant.getClockId();
      lastSequence = sequence;
      lastMicros = grant.getClockMicros();
      if (samples.isEmpty()
          || lastMicros - samples.lastEntry().getValue() >= SAMPLE_INTERVAL_MICROS) {
        samples.put(sequence, lastMicros);
      }
      while (getElapsedMicros(samples.firstKey() + 1) >= CacheLeases.WAIT_MICROS) {
        samples.pollFirstEntry();
      }
    }

    long getElapsedMicros(long mark) {
      Map.Entry<Long, Long> sample = samples.ceilingEntry(mark);
      return sample == null ? 0 : lastMicros - sample.getValue();
    }
  }

  CoordinatorClocks(
      EventLoop loop, int coordinatorCount, LongSupplier nextSequence, Runnable renewalRequester) {
    this.loop = loop;
    this.nextSequence = nextSequence;
    this.renewalRequester = renewalRequester;
    coordinators = Stream.generate(Readings::new).limit(coordinatorCount).toList();
  }

  void addGrant(int coordinatorIndex, long sequence, Grant grant) {
    coordinators.get(coordinatorIndex).addGrant(sequence, grant);
    if (!timeouts.isEmpty()) {
      timeouts
          .entrySet()
          .removeIf(
              timeout -> {
                boolean elapsed = hasElapsed(timeout.getKey().mark, timeout.getKey().micros);
                if (elapsed) {
                  loop.execute(() -> runCallbacks(timeout.getValue()));
                }
                return elapsed;
              });
      scheduleCheck();
    }
  }

  @Override
  public long getClockId() {
    long clockId = coordinators.getFirst().clockId;
    return coordinators.stream().allMatch(readings -> readings.clockId == clockId) ? clockId : 0;
  }

  @Override
  public long createMark() {
    return nextSequence.getAsLong();
  }

  @Override
  public boolean hasElapsed(long mark, long micros) {
    return getElapsedMicros(mark) >= micros;
  }

  @Override
  public EventLoop.Timer awaitElapsed(long mark, long micros, Runnable callback) {
    return new Waiter(new Timeout(mark, micros), callback);
  }

  private static void runCallbacks(SequencedSet<Waiter> waiters) {
    while (!waiters.isEmpty()) {
      waiters.removeFirst().callback.run();
    }
  }

  /** Returns what a majority of the clocks has reached. */
  private long getElapsedMicros(long mark) {
    long[] elapsedMicros = new long[coordinators.size()];
    Arrays.setAll(elapsedMicros, index -> coordinators.get(index).getElapsedMicros(mark));
    Arrays.sort(elapsedMicros);
    return elapsedMicros[(elapsedMicros.length - 1) / 2];
  }

  /** Reads the clocks when the next timeout should end, which may precede a periodic renewal. */
  private void scheduleCheck() {
    if (checkScheduled || timeouts.isEmpty()) {
      return;
    }
    long remainingMicros = Long.MAX_VALUE;
    for (Timeout timeout : timeouts.keySet()) {
      remainingMicros = Math.min(remainingMicros, timeout.micros - getElapsedMicros(timeout.mark));
    }
    checkScheduled = true;
    loop.schedule(
        Duration.ofNanos(Math.max(remainingMicros, SAMPLE_INTERVAL_MICROS) * 1_000),
        () -> {
          checkScheduled = false;
          if (!timeouts.isEmpty()) {
            renewalRequester.run();
          }
        });
  }
}
