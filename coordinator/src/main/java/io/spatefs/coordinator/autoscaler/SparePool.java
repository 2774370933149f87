package io.spatefs.coordinator.autoscaler;

import io.spatefs.coordinator.RunningClock;
import io.spatefs.coordinator.fleet.Fleet;
import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.coordinator.fleet.InstanceLoad;
import io.spatefs.platform.FunctionPlatform;
import io.spatefs.platform.Host;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.FleetLimits;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceState;
import io.spatefs.protocol.wire.PoolStatus;
import io.spatefs.protocol.wire.TrainingState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Provides instances. It keeps a pool of trained and suspended spares, and resumes one of them in
 * preference to a cold start.
 *
 * <pre>
 * (started), DRAINED -> SPARE      the pool has room, as also after a PROBATION
 * SPARE              -> SUSPENDED  its training has ended
 * SUSPENDED          -> RESUMING   the fleet is too small
 * RESUMING, SPARE    -> ACTIVE     it renews; or it is needed before its training has ended
 * SPARE, SUSPENDED   -> STOPPING   it is expired, or the pool is too large
 * SILENT             -> SUSPENDED  the platform lists it as suspended, as by an earlier assigner
 * </pre>
 */
final class SparePool {
  /** The platform's answer to a suspension or resumption, or a running spare's next renewal. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

  /** Longer than the platform needs to notice the lost machine of a spare that did not resume. */
  private static final Duration RESUME_RETRY_DELAY = Duration.ofSeconds(10);

  /** A fleet that has outgrown the pool keeps one spare for this many instances, for faults. */
  private static final int INSTANCES_PER_RESERVE_SPARE = 10;

  /** Above this median utilization, no training starts on the cores of a serving instance. */
  private static final double BUSY_UTILIZATION = 0.25;

  /** Outlasts a scale-out or an outage, during which the instances report little load. */
  private static final Duration BUSY_RETENTION = Duration.ofSeconds(15);

  private final RunningClock clock;
  private final Fleet fleet;
  private final FunctionPlatform platform;
  private final ProcessTracker processes;
  private final Predicate<Instance> expired;
  private final Supplier<Set<String>> avoidedHosts;
  private final OptionalInt configuredSize;

  /** The number of spares beside the smallest fleet. */
  private int size;

  private int desiredCount;
  private boolean enabled;
  private OptionalLong lastBusyNanos = OptionalLong.empty();

  SparePool(
      RunningClock clock,
      Settings settings,
      Fleet fleet,
      FunctionPlatform platform,
      ProcessTracker processes,
      Predicate<Instance> expired,
      Supplier<Set<String>> avoidedHosts) {
    this.clock = clock;
    this.fleet = fleet;
    this.platform = platform;
    this.processes = processes;
    this.expired = expired;
    this.avoidedHosts = avoidedHosts;
    configuredSize =
        settings.isSet(Setting.SPARE_COUNT)
            ? OptionalInt.of(settings.getInt(Setting.SPARE_COUNT, 0, 100_000))
            : OptionalInt.empty();
  }

  /** Sizes the pool for a fleet of {@code instanceCount} within {@code limits}. */
  void updateSize(int instanceCount, FleetLimits limits) {
    long usableCount =
        (long) limits.getMaxInstances()
            - limits.getMinInstances()
            + limits.getMaxInstances() / INSTANCES_PER_RESERVE_SPARE;
    int defaultSize =
        (int) Math.min(usableCount, platform.getCoreCount() / HostUsage.CORES_PER_BUSY_INSTANCE);
    enabled = configuredSize.orElse((int) usableCount) > 0;
    List<Host> hosts = platform.listHosts();
    size = hosts.isEmpty() ? 0 : configuredSize.orElse(defaultSize);
    // The spares of the other zones then suffice to replace the instances of any one.
    int otherZoneCount = (int) hosts.stream().map(Host::zone).distinct().count() - 1;
    int instancesPerSpare =
        otherZoneCount > 1
            ? Math.min(otherZoneCount, INSTANCES_PER_RESERVE_SPARE)
            : INSTANCES_PER_RESERVE_SPARE;
    desiredCount =
        Math.min(
            size,
            Math.max(
                size + limits.getMinInstances() - instanceCount,
                Math.ceilDiv(instanceCount, instancesPerSpare)));
  }

  /** Activates the resumed spares that have renewed, and returns whether there was one. */
  boolean completeResumptions() {
    boolean activated = false;
    for (Instance spare : fleet.listInstances(InstanceState.RESUMING)) {
      if (spare.getLastRenewalNanos() - spare.getStateChangeNanos() > 0) {
        fleet.changeState(spare, InstanceState.ACTIVE);
        activated = true;
      } else if (clock.hasElapsed(spare.getStateChangeNanos(), RESPONSE_TIMEOUT)) {
        fleet.changeState(spare, InstanceState.SILENT);
      }
    }
    return activated;
  }

  /** Reconciles the spares' states with the platform's list, and suspends the trained ones. */
  void updateStates() {
    recordLoad();

    List<InstanceProcess> listed = platform.listInstances();
    fleet.recordSuspensions(listed);
    Set<Long> listedIds =
        listed.stream().map(InstanceProcess::getInstanceId).collect(Collectors.toSet());
    for (Instance instance : fleet.getInstances()) {
      switch (instance.getState()) {
        case SILENT -> {
          if (instance.isSuspended()) {
            fleet.changeState(instance, InstanceState.SUSPENDED);
          }
        }
        case SPARE -> {
          if (clock.hasElapsed(instance.getLastRenewalNanos(), RESPONSE_TIMEOUT)) {
            fleet.changeState(instance, InstanceState.SILENT);
          } else if (instance.getReportingRenewal().hasReport()
              && instance.getReport().getTrainingState() != TrainingState.TRAINING) {
            suspendSpare(instance);
          }
        }
        case SUSPENDED -> {
          if (!listedIds.contains(instance.getId())) {
            fleet.changeState(instance, InstanceState.SILENT);
          } else if ((!instance.isSuspended() || fleet.isLive(instance))
              && clock.hasElapsed(instance.getStateChangeNanos(), RESPONSE_TIMEOUT)) {
            suspendSpare(instance);
          }
        }
        default -> {}
      }
    }
  }

  private void recordLoad() {
    // The first moments of a cluster use CPU time too, but are no load.
    double utilization =
        InstanceLoad.computeMedian(
            fleet.listInstances(InstanceState.ACTIVE).stream()
                .filter(
                    instance ->
                        instance.isWarm() && instance.getReport().getOwnedPartitionCount() > 0)
                .mapToDouble(instance -> instance.getLoad().utilization()));
    if (utilization > BUSY_UTILIZATION) {
      lastBusyNanos = OptionalLong.of(clock.getNanos());
    }
  }

  private boolean isBusy() {
    return lastBusyNanos.isPresent()
        && !clock.hasElapsed(lastBusyNanos.getAsLong(), BUSY_RETENTION);
  }

  /** Returns whether a new JVM would take cores from the instances of a busy fleet. */
  boolean isContended() {
    return isBusy()
        && measureHosts().stream().noneMatch(usage -> usage.allowsTraining() && !usage.avoided());
  }

  private void suspendSpare(Instance spare) {
    fleet.changeState(spare, InstanceState.SUSPENDED);
    platform.setSuspended(spare.getId(), true);
  }

  /** Makes {@code drained} a spare, and returns false if the pool has no room for it. */
  boolean retainInstance(Instance drained) {
    boolean retained =
        !expired.test(drained) && listSpares().stream().filter(expired.negate()).count() < size;
    if (retained) {
      fleet.changeState(drained, InstanceState.SPARE);
    }
    return retained;
  }

  /**
   * Activates a spare that is {@code eligible}, unless a healthier host could start an instance.
   */
  boolean activateSpare(Predicate<Instance> eligible, boolean canStart) {
    List<HostUsage> hosts = measureHosts();
    boolean healthyStart =
        canStart
            && hosts.stream().anyMatch(usage -> usage.host().acceptsStart() && !usage.avoided());
    Map<Long, HostUsage> hostsByInstance = new HashMap<>();
    hosts.stream()
        .filter(usage -> !healthyStart || !usage.avoided())
        .forEach(usage -> usage.host().instanceIds().forEach(id -> hostsByInstance.put(id, usage)));
    Optional<Instance> best =
        fleet.listInstances(InstanceState.SPARE, InstanceState.SUSPENDED).stream()
            .filter(eligible.and(spare -> hostsByInstance.containsKey(spare.getId())))
            .min(
                Comparator.comparing(this::hasRecentLapse)
                    .thenComparing(spare -> spare.getState() == InstanceState.SPARE)
                    .thenComparing(
                        spare -> Objects.requireNonNull(hostsByInstance.get(spare.getId())),
                        HostUsage.SERVICE_ORDER)
                    .thenComparing(spare -> spare.getAge(clock.getNanos())));
    best.ifPresent(this::resumeSpare);
    return best.isPresent();
  }

  private boolean hasRecentLapse(Instance spare) {
    return spare.getRecentLapseCount() > 0
        && !clock.hasElapsed(spare.getLastLapseNanos(), RESUME_RETRY_DELAY);
  }

  private void resumeSpare(Instance spare) {
    if (spare.getState() == InstanceState.SPARE) {
      fleet.changeState(spare, InstanceState.ACTIVE);
    } else {
      fleet.changeState(spare, InstanceState.RESUMING);
      platform.setSuspended(spare.getId(), false);
    }
  }

  /** Lets a starting spare join the fleet instead, and returns false if there is none. */
  boolean promoteStartingSpare() {
    Set<Long> startingIds = fleet.getStartingSpareIds();
    return !startingIds.isEmpty() && startingIds.remove(startingIds.iterator().next());
  }

  /** Starts an instance that will serve. Returns false if the platform has no free capacity. */
  boolean startInstance() {
    List<HostUsage> hosts = measureHosts();
    if (hosts.isEmpty()) {
      return processes.startInstance(platform::startInstance);
    }
    return hosts.stream()
        .filter(usage -> usage.host().acceptsStart())
        .min(
            Comparator.comparing((HostUsage usage) -> isFailing(usage.host()))
                .thenComparing(HostUsage.SERVICE_ORDER)
                .thenComparing(HostUsage.SPARE_ORDER))
        .filter(this::startInstanceOn)
        .isPresent();
  }

  private boolean startInstanceOn(HostUsage usage) {
    return processes.startInstance(
        id ->
            processes.requestStart(
                id, usage.host(), size > 0 && !isBusy() && usage.allowsTraining()));
  }

  ZoneSpread measureSpread() {
    return new ZoneSpread(measureHosts());
  }

  /** Adds an instance in an emptier zone, if there is one. The fullest zone then loses one. */
  void relocateInstance(ZoneSpread spread, boolean canStart) {
    spread
        .findRelocationTarget()
        .ifPresent(
            target -> {
              Predicate<Instance> inZone =
                  spare -> spread.findZone(spare).equals(target.host().zone());
              if (!activateSpare(inZone.and(expired.negate()), canStart) && canStart) {
                startInstanceOn(target);
              }
            });
  }

  private boolean startSpare() {
    return measureHosts().stream()
        .filter(usage -> usage.host().acceptsStart() && usage.allowsTraining() && !usage.avoided())
        .min(HostUsage.SPARE_ORDER)
        .filter(
            usage ->
                processes.startInstance(
                    id ->
                        processes.requestStart(id, usage.host(), true)
                            && fleet.getStartingSpareIds().add(id)))
        .isPresent();
  }

  /**
   * Starts spares while fewer than {@code maxProcessCount} processes exist, and stops the excess.
   */
  void refillPool(int maxProcessCount) {
    List<Instance> spares = listSpares();
    long futureCount =
        fleet.getStartingSpareIds().size()
            + Stream.concat(
                    spares.stream(),
                    fleet.listInstances(InstanceState.DRAINING, InstanceState.DRAINED).stream())
                .filter(expired.negate())
                .count();
    while (futureCount < desiredCount
        && processes.countProcesses() < maxProcessCount
        && startSpare()) {
      futureCount++;
    }
    List<Instance> suspended =
        spares.stream()
            .filter(spare -> spare.getState() == InstanceState.SUSPENDED)
            .sorted(Comparator.comparing(expired.negate()::test))
            .toList();
    // An expired spare can still absorb a burst, so it stays while replacements are being trained.
    boolean refilling = suspended.size() < spares.size() || !fleet.getStartingSpareIds().isEmpty();
    int excessCount = suspended.size() - size;
    for (Instance spare : suspended) {
      if (excessCount-- > 0 || (!refilling && expired.test(spare))) {
        processes.stopInstance(spare);
      }
    }
  }

  /** Returns the waiting spares that the platform can reach. */
  private List<Instance> listSpares() {
    Set<Long> reachableIds = processes.listReachableIds();
    return fleet.listInstances(InstanceState.SPARE, InstanceState.SUSPENDED).stream()
        .filter(spare -> reachableIds.contains(spare.getId()))
        .toList();
  }

  private List<HostUsage> measureHosts() {
    List<Host> listed = platform.listHosts();
    Map<String, ZoneUsage> zones = ZoneUsage.measureZones(listed, fleet, expired);
    Function<Host, ZoneUsage> zoneOfHost = host -> zones.getOrDefault(host.zone(), ZoneUsage.NONE);
    boolean allLost = zones.values().stream().allMatch(ZoneUsage::lost);
    List<Host> hosts =
        listed.stream().filter(host -> allLost || !zoneOfHost.apply(host).lost()).toList();
    Set<String> avoidedNames = avoidedHosts.get();
    Predicate<Host> avoided =
        host -> isFailing(host) || avoidedNames.contains(RoutingView.getHost(host.address()));
    boolean busy = isBusy();
    boolean allAvoided = hosts.stream().allMatch(avoided);
    return hosts.stream()
        .map(
            host ->
                HostUsage.measure(
                    host, zoneOfHost.apply(host), fleet, !allAvoided && avoided.test(host), busy))
        .toList();
  }

  private boolean isFailing(Host host) {
    return processes.getFailingAddresses().contains(host.address());
  }

  PoolStatus createStatus() {
    PoolStatus.Builder status =
        PoolStatus.newBuilder().setDesiredCount(desiredCount).setEnabled(enabled);
    for (InstanceProcess process : platform.listReachableInstances()) {
      Instance instance = fleet.findInstance(process.getInstanceId());
      if (process.getSuspended()
          || (instance == null
              ? fleet.getStartingSpareIds().contains(process.getInstanceId())
              : instance.isSpare())) {
        status.addSpares(process);
      }
    }
    return status.build();
  }
}
