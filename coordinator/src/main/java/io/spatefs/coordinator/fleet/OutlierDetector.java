package io.spatefs.coordinator.fleet;

import io.spatefs.coordinator.RunningClock;
import io.spatefs.protocol.wire.InstanceState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ejects the members that serve much worse than the others. An instance's score is the sum of the
 * evidence against it: queueing delay, lapses of its lease, and isolation (L6). At 1 it is put on
 * probation. Three rules keep one ejection from causing the next: a delay that any owner would have
 * is no evidence, the successors need headroom, and {@link EjectionBackoff} raises the tolerance.
 * See journal/outliers.md.
 */
public final class OutlierDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutlierDetector.class);

  /** The score's growth at the threshold. It rises with the delay, up to the maximum. */
  private static final double MIN_SCORE_PER_SECOND = 2;

  private static final double MAX_SCORE_PER_SECOND = 6;

  /** Lower than the growth, so that intermittent slowness adds up. */
  private static final double SCORE_DECAY_PER_SECOND = 0.25;

  private static final double SCORE_PER_LAPSE = 0.5;
  private static final double MAX_SUCCESSOR_UTILIZATION = 0.6;
  private static final double COLLAPSED_DELAY_MICROS = 100_000;

  /** Balancing leaves up to this multiple of the mean load on an instance. */
  private static final double MAX_BALANCED_SHARE = 1.4;

  private final RunningClock clock;
  private final Fleet fleet;
  private final Isolation isolation;
  private final EjectionBackoff backoff;
  private final Duration renewalInterval;
  private FleetCondition condition = FleetCondition.IDLE;
  private Map<Instance, Double> delayScores = Map.of();
  private Map<Instance, Double> assignedShares = Map.of();
  private long lastUpdateNanos;

  public OutlierDetector(RunningClock clock, Fleet fleet, Duration leaseDuration) {
    this.clock = clock;
    this.fleet = fleet;
    isolation = new Isolation(clock);
    backoff = new EjectionBackoff(clock);
    renewalInterval = leaseDuration.dividedBy(5);
  }

  /**
   * Sets the load of each member's partitions over the mean. Unlike a report, this includes a hot
   * partition from the moment that it moves.
   */
  public void setAssignedShares(Map<Instance, Double> shares) {
    assignedShares = shares;
  }

  private double getAssignedShare(Instance instance) {
    return assignedShares.getOrDefault(instance, 0.0);
  }

  /** Adds the time since the previous call to the scores. An {@code idle} fleet gains none. */
  public void updateDelayScores(boolean idle) {
    double seconds = (clock.getNanos() - lastUpdateNanos) / 1e9;
    lastUpdateNanos = clock.getNanos();
    List<Instance> owners =
        fleet.listMembers().stream()
            .filter(instance -> instance.getReport().getOwnedPartitionCount() > 0)
            .toList();
    condition = FleetCondition.measure(owners);
    double thresholdMicros =
        condition.getSlowDelayMicros() * backoff.getTolerance(clock.getNanos());
    Map<Instance, Double> previousScores = delayScores;
    delayScores = new HashMap<>();
    for (Instance owner : owners) {
      double ratio = idle ? 0 : computeUnexplainedDelayMicros(owner) / thresholdMicros;
      double scorePerSecond =
          ratio > 1
              ? Math.min(ratio * MIN_SCORE_PER_SECOND, MAX_SCORE_PER_SECOND)
              : -SCORE_DECAY_PER_SECOND;
      Double previous = previousScores.get(owner);
      delayScores.put(
          owner, previous == null ? 0 : Math.clamp(previous + scorePerSecond * seconds, 0, 1));
    }
  }

  /** Returns the part of the queueing delay that another owner of the partitions would not have. */
  private double computeUnexplainedDelayMicros(Instance owner) {
    boolean queueExplained =
        condition.isAtCapacity()
            || getAssignedShare(owner) > MAX_BALANCED_SHARE
            || owner.getLoad().operationRate() > MAX_BALANCED_SHARE * condition.operationRate()
            || owner.getLoad().isCompiling();
    if (!queueExplained) {
      return owner.getQueueingDelay().total.getCurrentMicros();
    }
    // A saturated event loop has a whole core, and delays its renewals by its own work.
    return owner.getLoad().isSaturated()
        ? 0
        : owner.getQueueingDelay().scheduling.getCurrentMicros();
  }

  /** Returns whether most instances wait for a core, so that more would make leases lapse. */
  public boolean isFleetStarved() {
    return condition.isStarved(renewalInterval);
  }

  /** Discards the scores of an earlier term as the assigner. */
  public void resetScores() {
    delayScores = Map.of();
  }

  /** Returns whether the queueing delay alone would eject {@code instance}, given headroom. */
  public boolean isSlow(Instance instance) {
    return delayScores.getOrDefault(instance, 0.0) >= 1;
  }

  /** Returns 0 for a healthy instance, and 1 or more for one that is due for ejection. */
  public double getScore(Instance instance) {
    return delayScores.getOrDefault(instance, 0.0) + getLapseScore(instance);
  }

  private double getLapseScore(Instance instance) {
    int lapseCount = instance.countLapses(clock.getNanos());
    // With the present tolerance, its decay would eject an instance long after its last lapse.
    int ejectionCount =
        (int) (backoff.getTolerance(instance.getLastLapseNanos()) / SCORE_PER_LAPSE);
    return SCORE_PER_LAPSE * (lapseCount >= ejectionCount ? lapseCount : Math.min(1, lapseCount));
  }

  /**
   * Puts the outliers on probation, the worst first, and returns whether there was one.
   *
   * @param desiredCount the number of active instances that the load needs
   */
  public boolean ejectOutliers(int desiredCount) {
    List<Instance> isolated = isolation.listIsolatedInstances(fleet);
    ToDoubleFunction<Instance> score =
        instance -> getScore(instance) + (isolated.contains(instance) ? 1 : 0);
    List<Instance> outliers =
        fleet.listMembers().stream()
            .filter(instance -> score.applyAsDouble(instance) >= 1)
            .sorted(Comparator.comparingDouble(score).reversed())
            .toList();
    boolean ejected = false;
    for (Instance outlier : outliers) {
      boolean serving = !isolated.contains(outlier) && getLapseScore(outlier) < 1;
      if (score.applyAsDouble(outlier) >= 1
          && isBelowCap()
          && (!serving || hasHeadroomWithout(outlier, desiredCount))) {
        if (!isolated.contains(outlier)) {
          // One that returns from a lapse has lost its share already.
          backoff.raiseTolerance(serving ? getAssignedShare(outlier) : 1, assignedShares.size());
        }
        ejectInstance(outlier, serving);
        ejected = true;
      }
    }
    return ejected;
  }

  /** Beyond half of the fleet the cause is a common one. */
  private boolean isBelowCap() {
    return fleet.listInstances(InstanceState.PROBATION).size() + 1 < fleet.listMembers().size();
  }

  /**
   * A slow instance still carries load. Without replacements or idle time, each ejection would
   * overload the successors and cause the next one.
   */
  private boolean hasHeadroomWithout(Instance outlier, int desiredCount) {
    long readyCount =
        fleet.listInstances(InstanceState.ACTIVE).stream()
            .filter(instance -> !instance.equals(outlier) && !instance.isPreparing())
            .count();
    if (condition.isAtCapacity() || isFleetStarved()) {
      return hasCollapsed(outlier);
    }
    return desiredCount - readyCount <= Math.max(1, desiredCount / 10)
        || condition.utilization() * fleet.listMembers().size()
            < MAX_SUCCESSOR_UTILIZATION * readyCount
        || hasCollapsed(outlier);
  }

  /** Returns whether {@code outlier} executes less than half of its share. */
  private boolean hasCollapsed(Instance outlier) {
    return outlier.getQueueingDelay().getSmoothedMicros() > COLLAPSED_DELAY_MICROS
        && outlier.getLoad().operationRate()
            < Math.min(1, getAssignedShare(outlier)) * condition.operationRate() / 2;
  }

  private void ejectInstance(Instance instance, boolean serving) {
    Duration probation = backoff.advanceProbation(instance.getHost());
    LOGGER.info(
        "Ejecting {} for {} s: serving {}, {} lapses, delays {} + {} ms; the tolerance is {}%",
        instance.getRoute().getAddress(),
        probation.toSeconds(),
        serving,
        instance.countLapses(clock.getNanos()),
        Math.round(instance.getQueueingDelay().scheduling.getCurrentMicros() / 1_000),
        Math.round(instance.getQueueingDelay().admission.getCurrentMicros() / 1_000),
        Math.round(100 * backoff.getTolerance(clock.getNanos())));
    instance.startProbation(clock.getNanos() + probation.toNanos());
    fleet.changeState(instance, InstanceState.PROBATION);
  }

  /** Returns the hosts that should get no instance while others have room. */
  public Set<String> listAvoidedHosts() {
    return backoff.listAvoidedHosts();
  }

  /**
   * Readmits the instances that have completed their probation, while fewer than {@code
   * desiredCount} are active. Returns those that have been replaced, for the caller to stop.
   */
  public List<Instance> endProbations(int desiredCount) {
    List<Instance> replaced = new ArrayList<>();
    for (Instance instance : fleet.listInstances(InstanceState.PROBATION)) {
      if (!instance.hasCompletedProbation(clock.getNanos())) {
        continue;
      }
      int activeCount = fleet.listInstances(InstanceState.ACTIVE).size();
      if (activeCount >= desiredCount && instance.getReport().getOwnedPartitionCount() == 0) {
        replaced.add(instance);
      } else if (activeCount == 0 || !Isolation.reportsOwnIsolation(instance, activeCount)) {
        fleet.changeState(instance, InstanceState.ACTIVE);
      }
    }
    return replaced;
  }
}
