package io.spatefs.simulation.runtime;

import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Virtual time, the only source of randomness, and the trace of one simulation. */
public final class Scheduler {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000 * MILLISECOND;

  private final SplittableRandom random;
  private final @Nullable Consumer<String> traceSink;
  private final Queue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long eventCount;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  public Scheduler(long seed, @Nullable Consumer<String> traceSink) {
    this.random = new SplittableRandom(seed);
    this.traceSink = traceSink;
  }

  public long getNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws log-uniformly, so that every order of magnitude of the range is equally likely. */
  public long drawNanos(long minNanos, long maxNanos) {
    return (long) (minNanos * StrictMath.pow((double) maxNanos / minNanos, random.nextDouble()));
  }

  public <T> T drawElement(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  public void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, action));
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Returns whether {@code condition} held in time. May be called from within an event. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return false;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos;
      event.action.run();
    }
    return true;
  }

  /** Adds a line to the trace, if there is one. {@code line} must have no side effect. */
  public void traceEvent(Supplier<String> line) {
    if (traceSink != null) {
      traceSink.accept(String.format(Locale.ROOT, "%10.3f %s", nowNanos / 1e6, line.get()));
    }
  }
}
