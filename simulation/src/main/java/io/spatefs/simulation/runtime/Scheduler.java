package io.spatefs.simulation.runtime;

import io.spatefs.protocol.runtime.VirtualTimeLoop;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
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
  private final VirtualTimeLoop loop = new VirtualTimeLoop();

  public Scheduler(long seed, @Nullable Consumer<String> traceSink) {
    this.random = new SplittableRandom(seed);
    this.traceSink = traceSink;
  }

  public long getNanos() {
    return loop.getMonotonicNanos();
  }

  public long getEventCount() {
    return loop.getTaskCount();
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
    loop.schedule(Duration.ofNanos(Math.max(0, delayNanos)), action);
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Returns whether {@code condition} held in time. May be called from within an event. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    return loop.runUntil(condition, timeoutNanos);
  }

  /** Adds a line to the trace, if there is one. {@code line} must have no side effect. */
  public void traceEvent(Supplier<String> line) {
    if (traceSink != null) {
      traceSink.accept(String.format(Locale.ROOT, "%10.3f %s", getNanos() / 1e6, line.get()));
    }
  }
}
