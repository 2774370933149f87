package io.spatefs.simulation;

import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static io.spatefs.simulation.runtime.Scheduler.SECOND;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.LinkFaults;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedConnection;
import io.spatefs.simulation.runtime.SimulatedNetwork;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Injects random faults. Each seed enables a random subset of the kinds, because one kind at a high
 * rate reaches states that the others would prevent.
 */
final class FaultInjector {
  private static final long MAX_DURATION_NANOS = 2 * SECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final RoutingFaults routing;
  private final PauseFaults pauses;
  private final List<Runnable> faults = new ArrayList<>();
  private final long meanGapNanos;
  private final double holdProbability;

  /** Strikes the next namenode that sends a store write or a peer message. */
  private @Nullable Consumer<SimulatedProcess> armedFault;

  private @Nullable RandomReader reader;
  private boolean stopped;

  FaultInjector(SimulatedCluster cluster, Workload workload, WallClockFaults wallClocks) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    network = cluster.getNetwork();
    routing = new RoutingFaults(cluster);
    pauses = new PauseFaults(cluster, workload::isMount);
    meanGapNanos = scheduler.drawNanos(50 * MILLISECOND, SECOND);
    holdProbability = drawProbability();
    enableFault(() -> selectNamenode(SimulatedProcess::crash));
    enableFault(() -> selectNamenode(this::freezeProcess));
    enableFault(() -> selectNamenode(this::partitionProcess));
    enableFault(() -> selectNamenode(this::isolateFromServers));
    enableFault(() -> selectNamenode(this::resetConnections));
    enableFault(() -> selectNamenode(this::stallConnection));
    enableFault(() -> selectNamenode(this::startStoreOutage));
    enableFault(() -> selectCoordinators(SimulatedProcess::crash));
    enableFault(() -> selectCoordinators(this::freezeProcess));
    enableFault(() -> selectCoordinators(this::partitionProcess));
    enableFault(() -> routing.resizeFleet(scheduler.getRandom().nextInt(1, 8)));
    enableFault(routing::publishRandomTable);
    enableFault(routing::publishRandomTable);
    enableFault(workload::crashClient);
    enableFault(this::stepWallClock);
    if (cluster.getOptions().maxSkewMicros() != 0) {
      enableFault(
          scheduler.drawBoolean(0.7)
              ? wallClocks::stepOutlyingClock
              : () -> wallClocks.stepMajorityThenRepair(routing::resetVersion));
    }
    enableFault(() -> selectNamenode(this::replaceDuringCoordinatorRestart));
    enableFault(() -> selectNamenode(this::delayGrants));
    enableFault(this::partitionNetwork);
    enableFault(() -> selectNamenode(process -> process.throttle(0.2, drawDurationNanos())));
    if (cluster.getOptions().settings().isSet(Setting.ZONES)) {
      faults.addAll(Collections.nCopies(1 + faults.size() / 4, this::cutZonePower));
    }
    enableFault(() -> selectNamenode(this::isolateFromClients));
    if (!cluster.getStoreNodes().isEmpty()) {
      faults.add(this::isolateStoreNodeFromNamenodes);
      enableFault(() -> partitionProcess(scheduler.drawElement(cluster.getStoreNodes())));
      enableFault(() -> resetConnections(scheduler.drawElement(cluster.getStoreNodes())));
    }
    if (workload.hasMounts()) {
      enableFault(() -> workload.selectMount(this::freezeProcess));
      enableFault(() -> workload.selectMount(this::partitionProcess));
      enableFault(() -> workload.selectMount(this::resetConnections));
      enableFault(() -> workload.selectMount(this::stallConnection));
    }
    if (scheduler.drawBoolean(0.3)) {
      // A zombie shows only to a reader, and only if the other faults leave time for writes.
      faults.addAll(
          Collections.nCopies(faults.size() + 1, () -> selectNamenode(pauses::createZombie)));
      reader = new RandomReader(cluster);
    }
  }

  void startFaults() {
    network.setFaults(drawLinkFaults(cluster.getOptions().latencyNanos()));
    network.setInterceptor(this::interceptMessage);
    cluster.getStore().setFaults(drawLinkFaults(cluster.getOptions().storeLatencyNanos()));
    cluster.getStore().setWriteListener(this::triggerArmedFault);
    scheduleFault();
  }

  /** Starts no further fault. Those that have started end within a few seconds. */
  void stopFaults() {
    stopped = true;
    armedFault = null;
    if (reader != null) {
      reader.stopReading();
    }
    network.setFaults(LinkFaults.createReliable(cluster.getOptions().latencyNanos()));
    network.setInterceptor((_, _) -> false);
    cluster
        .getStore()
        .setFaults(LinkFaults.createReliable(cluster.getOptions().storeLatencyNanos()));
    scheduler.traceEvent(() -> "FAULT injection ends");
  }

  private void enableFault(Runnable fault) {
    faults.addAll(Collections.nCopies(scheduler.drawElement(List.of(0, 0, 0, 1, 1, 3)), fault));
  }

  private void scheduleFault() {
    scheduler.schedule(
        scheduler.getRandom().nextLong(2 * meanGapNanos),
        () -> {
          if (!stopped && !faults.isEmpty()) {
            scheduleFault();
            do {
              scheduler.drawElement(faults).run();
            } while (scheduler.drawBoolean(0.3));
          }
        });
  }

  private static boolean isServer(SimulatedProcess process) {
    return process.getPrincipal().server();
  }

  private double drawProbability() {
    return scheduler.drawElement(List.of(0.0, 0.0, 0.002, 0.02));
  }

  private LinkFaults drawLinkFaults(long latencyNanos) {
    return new LinkFaults(
        latencyNanos, drawProbability(), drawProbability(), 10 * drawProbability());
  }

  private long drawDurationNanos() {
    return scheduler.drawNanos(20 * MILLISECOND, MAX_DURATION_NANOS);
  }

  private <T> List<T> drawSubset(List<T> candidates) {
    return candidates.stream().filter(_ -> scheduler.drawBoolean(0.5)).toList();
  }

  private boolean interceptMessage(SimulatedConnection sender, Envelope envelope) {
    routing.observeMessage(envelope);
    if (pauses.shouldWithhold(sender.getPeer().getProcess(), envelope)) {
      return true;
    }
    if (SimulatedNetwork.isAttempt(envelope) && scheduler.drawBoolean(holdProbability)) {
      scheduler.schedule(
          scheduler.drawNanos(100 * MILLISECOND, 2 * MAX_DURATION_NANOS),
          () -> sender.getPeer().injectMessage(envelope));
      if (envelope.hasClientRequest()) {
        // The silence makes the client retry early, which overtakes the held attempt.
        sender.stallArrivals(250 * MILLISECOND);
      }
      return true;
    }
    if (envelope.hasPeer() || envelope.getStore().hasRequest()) {
      triggerArmedFault(sender.getProcess());
    }
    return false;
  }

  private void triggerArmedFault(SimulatedProcess process) {
    Consumer<SimulatedProcess> fault = armedFault;
    if (fault != null && !cluster.getStoreNodes().contains(process) && scheduler.drawBoolean(0.1)) {
      armedFault = null;
      fault.accept(process);
    }
  }

  private void selectNamenode(Consumer<SimulatedProcess> fault) {
    List<SimulatedProcess> namenodes = cluster.getNamenodes();
    if (namenodes.isEmpty() || scheduler.drawBoolean(0.6)) {
      armedFault = fault;
    } else if (scheduler.drawBoolean(0.1)) {
      namenodes.forEach(fault);
    } else {
      fault.accept(scheduler.drawElement(namenodes));
    }
  }

  private void selectCoordinators(Consumer<SimulatedProcess> fault) {
    do {
      fault.accept(scheduler.drawElement(cluster.getCoordinators()));
    } while (scheduler.drawBoolean(0.4));
  }

  private void freezeProcess(SimulatedProcess process) {
    pauses.pauseProcess(process, drawDurationNanos());
  }

  private void partitionProcess(SimulatedProcess process) {
    partitionBetween(List.of(process), drawSubset(cluster.getProcesses()));
  }

  private void isolateFromClients(SimulatedProcess namenode) {
    partitionFromAllOrSome(
        namenode, cluster.getProcesses().stream().filter(process -> !isServer(process)).toList());
  }

  private void isolateStoreNodeFromNamenodes() {
    partitionFromAllOrSome(scheduler.drawElement(cluster.getStoreNodes()), cluster.getNamenodes());
  }

  private void partitionFromAllOrSome(SimulatedProcess process, List<SimulatedProcess> others) {
    partitionBetween(List.of(process), scheduler.drawBoolean(0.5) ? others : drawSubset(others));
  }

  /** Leaves a namenode that clients still reach, with its cache and without its lease. */
  private void isolateFromServers(SimulatedProcess process) {
    long durationNanos = drawDurationNanos();
    scheduler.traceEvent(() -> "FAULT " + process + " is cut off from all servers");
    network.partitionLinks(
        FaultInjector::isServer, process::equals, durationNanos, scheduler.drawBoolean(0.5));
    if (scheduler.drawBoolean(0.7)) {
      network.partitionLinks(
          process::equals, FaultInjector::isServer, durationNanos, scheduler.drawBoolean(0.5));
    }
  }

  /**
   * The coordinators forget a namenode whose lease is still valid, while others replace it (L3).
   */
  private void replaceDuringCoordinatorRestart(SimulatedProcess process) {
    isolateFromServers(process);
    cluster.getCoordinators().forEach(SimulatedProcess::crash);
    scheduler.schedule(
        scheduler.drawNanos(10 * MILLISECOND, 200 * MILLISECOND), routing::publishRandomTable);
  }

  /** Leaves grants in flight that are old when they arrive, and then withholds all newer ones. */
  private void delayGrants(SimulatedProcess process) {
    long delayNanos = scheduler.drawNanos(100 * MILLISECOND, SECOND);
    scheduler.traceEvent(() -> "FAULT grants to " + process + " are delayed");
    network.partitionLinks(cluster.getCoordinators()::contains, process::equals, delayNanos, false);
    network.partitionLinks(FaultInjector::isServer, process::equals, 2 * delayNanos, true);
    scheduler.schedule(
        50 * MILLISECOND,
        () ->
            network.partitionLinks(process::equals, FaultInjector::isServer, 2 * delayNanos, true));
  }

  private void partitionNetwork() {
    List<SimulatedProcess> side = drawSubset(cluster.getProcesses());
    partitionBetween(
        side, cluster.getProcesses().stream().filter(process -> !side.contains(process)).toList());
  }

  private void partitionBetween(List<SimulatedProcess> left, List<SimulatedProcess> right) {
    long durationNanos = drawDurationNanos();
    boolean lossy = scheduler.drawBoolean(0.5);
    String direction = scheduler.drawElement(List.of("->", "<-", "<->", "<->"));
    scheduler.traceEvent(
        () ->
            "FAULT network partition %s %s %s for %d ms"
                .formatted(left, direction, right, durationNanos / MILLISECOND));
    if (direction.endsWith(">")) {
      network.partitionLinks(left::contains, right::contains, durationNanos, lossy);
    }
    if (direction.startsWith("<")) {
      network.partitionLinks(right::contains, left::contains, durationNanos, lossy);
    }
  }

  private void resetConnections(SimulatedProcess process) {
    scheduler.traceEvent(() -> "FAULT connections of " + process + " are reset");
    drawSubset(network.listConnections(process)).forEach(SimulatedConnection::reset);
  }

  private void stallConnection(SimulatedProcess process) {
    List<SimulatedConnection> connections = network.listConnections(process);
    if (!connections.isEmpty()) {
      scheduler.drawElement(connections).stallArrivals(drawDurationNanos());
    }
  }

  private void startStoreOutage(SimulatedProcess process) {
    long partitionMask = scheduler.drawBoolean(0.5) ? -1 : scheduler.getRandom().nextLong();
    boolean everyCaller = scheduler.drawBoolean(0.3);
    scheduler.traceEvent(() -> "FAULT store outage for " + (everyCaller ? "all" : process));
    cluster
        .getStore()
        .startOutage(
            partition -> (partitionMask >> partition & 1) != 0,
            caller -> everyCaller || caller == process,
            drawDurationNanos());
  }

  /** The shards that the zone led elect other leaders meanwhile. */
  private void cutZonePower() {
    if (cluster.getPlatform().hasPower()) {
      int zoneCount = cluster.getCoordinators().size();
      int zoneIndex = scheduler.getRandom().nextInt(zoneCount);
      cluster.getPlatform().cutPower(zoneIndex, 4 * drawDurationNanos());
      cluster
          .getStore()
          .startOutage(
              partition -> partition % zoneCount == zoneIndex,
              _ -> true,
              scheduler.drawNanos(400 * MILLISECOND, 800 * MILLISECOND));
    }
  }

  private void stepWallClock() {
    long maxMicros = cluster.getOptions().maxSkewMicros();
    scheduler
        .drawElement(cluster.getProcesses())
        .stepWallClock(scheduler.getRandom().nextLong(-maxMicros, maxMicros + 1));
  }
}
