package io.spatefs.chaos.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The bounds of docs/chaos.md, by kind of fault. */
public final class StallBounds {
  private static final Duration DEFAULT_LEASE = Duration.ofMillis(250);

  private static final Duration MAX_P99_RECOVERY = Duration.ofSeconds(10);

  private StallBounds() {}

  /**
   * Describes each kind whose stall, or recovery from an outage, is over its bound plus {@code
   * margin}.
   */
  public static List<String> listViolations(Stalls stalls, Duration lease, Duration margin) {
    // A stall lasts up to the rest of a lease, and then a client's timeout, which follows the
    // lease.
    long extraMillis = margin.toMillis() + 2 * Math.max(0, lease.minus(DEFAULT_LEASE).toMillis());
    List<String> violations = new ArrayList<>();
    Map<String, Stalls.Summary> faults = new TreeMap<>(stalls.summarizeByKind());
    faults.put("no_fault", new Stalls.Summary(0, 0, stalls.getInitialStallMillis(), 0));
    faults.forEach(
        (kind, summary) -> {
          boolean outage = kind.matches(".*_(all_stores|two_coordinators)");
          long boundMillis = outage ? 5_000 : getStallBoundMillis(kind);
          long actualMillis =
              Math.round(outage ? summary.longestRecoveryMs() : summary.longestStallMs());
          if (boundMillis != 0 && actualMillis > boundMillis + extraMillis) {
            violations.add(
                kind
                    + " took "
                    + actualMillis
                    + " ms; the limit is "
                    + (boundMillis + extraMillis)
                    + " ms");
          }
        });
    long maxRecoveryMillis = MAX_P99_RECOVERY.toMillis() + extraMillis;
    if (stalls.getP99RecoveryMillis() > maxRecoveryMillis) {
      violations.add(
          "p99 was not normal for %d ms; the limit is %d ms"
              .formatted(stalls.getP99RecoveryMillis(), maxRecoveryMillis));
    }
    return violations;
  }

  /** Returns 0 for a {@code kind} without a documented bound. */
  private static long getStallBoundMillis(String kind) {
    return switch (kind.substring(kind.lastIndexOf('_') + 1)) {
      case "fault", "sharers", "coordinator", "invoker" -> 350;
      case "instance" -> 600;
      case "store", "client", "clients", "mount" -> 1_000;
      // A takeover may have to wait for the election of a store leader.
      case "zone" -> 1_600;
      default -> 0;
    };
  }
}
