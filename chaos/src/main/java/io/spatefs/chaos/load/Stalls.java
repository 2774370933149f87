package io.spatefs.chaos.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;

/** Attributes the duration of each operation to the latest fault that began before its midpoint. */
public final class Stalls {
  /** The service has recovered from a fault once no operation takes this long. */
  private static final long SLOW_NANOS = 250_000_000;

  private final NavigableMap<Long, Fault> faultsByStartNanos = new ConcurrentSkipListMap<>();

  private final LongAccumulator initialStallNanos = new LongAccumulator(Math::max, 0);
  private volatile long p99RecoveryMillis;

  /** One injected fault. */
  public static final class Fault {
    private final String kind;
    private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
    private final LongAccumulator lastSlowEndNanos = new LongAccumulator(Math::max, Long.MIN_VALUE);
    private volatile long endNanos;
    private volatile boolean ended;

    private Fault(String kind) {
      this.kind = kind;
    }

    /** Marks the fault as injected and undone. Without this call it is not counted. */
    public void markEnded() {
      endNanos = System.nanoTime();
      ended = true;
    }

    private double getRecoveryMillis() {
      return (Math.max(lastSlowEndNanos.get(), endNanos) - endNanos) / 1e6;
    }
  }

  /** The faults of one kind. The stall of a fault is the longest operation attributed to it. */
  public record Summary(
      int count, double medianStallMs, double longestStallMs, double longestRecoveryMs) {}

  public Fault beginFault(String kind) {
    Fault fault = new Fault(kind);
    faultsByStartNanos.put(System.nanoTime(), fault);
    return fault;
  }

  /** Records how long the p99 took to return to normal after the loss of a zone. */
  public void setP99RecoveryMillis(long millis) {
    p99RecoveryMillis = millis;
  }

  long getP99RecoveryMillis() {
    return p99RecoveryMillis;
  }

  public void recordOperation(long startNanos, long endNanos) {
    Map.Entry<Long, Fault> entry =
        faultsByStartNanos.floorEntry(startNanos + (endNanos - startNanos) / 2);
    if (entry == null) {
      initialStallNanos.accumulate(endNanos - startNanos);
    } else {
      entry.getValue().longestNanos.accumulate(endNanos - startNanos);
      if (endNanos - startNanos >= SLOW_NANOS) {
        entry.getValue().lastSlowEndNanos.accumulate(endNanos);
      }
    }
  }

  /** Returns the longest operation before the first fault. */
  double getInitialStallMillis() {
    return initialStallNanos.get() / 1e6;
  }

  public Map<String, Summary> summarizeByKind() {
    Map<String, List<Fault>> faultsByKind = new TreeMap<>();
    faultsByStartNanos.values().stream()
        .filter(fault -> fault.ended)
        .forEach(
            fault -> faultsByKind.computeIfAbsent(fault.kind, _ -> new ArrayList<>()).add(fault));
    Map<String, Summary> summaries = new TreeMap<>();
    faultsByKind.forEach(
        (kind, faults) -> {
          double[] stallMillis =
              faults.stream()
                  .mapToDouble(fault -> fault.longestNanos.get() / 1e6)
                  .sorted()
                  .toArray();
          double recoveryMillis =
              faults.stream().mapToDouble(Fault::getRecoveryMillis).max().orElseThrow();
          summaries.put(
              kind,
              new Summary(
                  faults.size(),
                  stallMillis[faults.size() / 2],
                  stallMillis[faults.size() - 1],
                  recoveryMillis));
        });
    return summaries;
  }
}
