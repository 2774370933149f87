package io.spatefs.coordinator.assignment;

import io.spatefs.coordinator.RunningClock;
import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.coordinator.fleet.OutlierDetector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a backlog that follows a partition from a slow instance. If two owners of a partition fail
 * within one probation, the third one's delay is that partition's backlog. Another ejection would
 * move it again, and lengthen it by a takeover. See journal/whole-site.md.
 */
final class RecentTakeovers {
  private final RunningClock clock;
  private final Map<Integer, Long> takeoverNanos = new HashMap<>();
  private final Map<Integer, Long> repeatedTakeoverNanos = new HashMap<>();

  RecentTakeovers(RunningClock clock) {
    this.clock = clock;
  }

  void recordTakeover(int partition) {
    if (takeoverNanos.put(partition, clock.getNanos()) != null) {
      repeatedTakeoverNanos.put(partition, clock.getNanos());
    }
  }

  Set<Instance> findBacklogOwners(Assignment assignment) {
    return repeatedTakeoverNanos.keySet().stream()
        .map(partition -> assignment.getInstances().get(assignment.getOwners()[partition]))
        .collect(Collectors.toSet());
  }

  void removeExpired() {
    for (var times : List.of(takeoverNanos.values(), repeatedTakeoverNanos.values())) {
      times.removeIf(nanos -> clock.hasElapsed(nanos, OutlierDetector.FIRST_PROBATION));
    }
  }
}
