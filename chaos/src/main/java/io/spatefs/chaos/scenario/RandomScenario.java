package io.spatefs.chaos.scenario;

import io.spatefs.chaos.fault.UndoLog;
import io.spatefs.chaos.load.Tasks;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.platform.local.Role;
import io.spatefs.platform.local.RoleProcess;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.InstanceStatus;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Injects faults of random kinds, targets and durations. */
public final class RandomScenario implements Scenario {
  /** Includes pauses that are shorter than a lease, and those that end just as it expires. */
  private static final int MIN_DURATION_MILLIS = 100;

  private static final int MAX_DURATION_MILLIS = 1_500;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Any of ${COMPLETION-CANDIDATES}. Default: all but the last five. Stores, coordinators and invokers need a local cluster.")
  @Nullable List<FaultKind> requestedKinds;

  @Option(
      names = "--fault-interval",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description = "Time from the end of one fault to the start of the next.")
  Duration interval = Duration.ZERO;

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      description = "How long a process stays frozen or down. Default: random, 100ms to 1500ms.")
  @Nullable Duration fixedDuration;

  @Option(
      names = "--concurrent-faults",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "Independent sequences of faults. Above 1, stalls cannot be told apart by kind.")
  int sequenceCount;

  private final Map<Role, List<RoleProcess>> localProcesses = new EnumMap<>(Role.class);
  private UndoLog.@Nullable Entry sizeOverride;
  private int initialInstanceCount;

  @Override
  public Map<String, Object> execute(ScenarioRun run) throws IOException {
    findLocalProcesses(run);
    List<FaultKind> kinds = selectKinds(run);
    initialInstanceCount = Math.max(1, run.fleet().listServingInstances().size());
    long endNanos = System.nanoTime() + run.duration().toNanos();
    long[] seeds = run.random().longs(sequenceCount).toArray();
    Tasks.startAll(
            sequenceCount,
            index -> runSequence(run, kinds, endNanos, new SplittableRandom(seeds[index])))
        .join();
    Tasks.sleepUntil(endNanos);
    return Map.of();
  }

  private void findLocalProcesses(ScenarioRun run) {
    try {
      LocalCluster cluster = LocalCluster.open(run.clusterDirectory());
      for (Role role : Role.values()) {
        for (RoleProcess process : cluster.listProcesses(role)) {
          if (process.findProcess().isPresent()) {
            localProcesses.computeIfAbsent(role, _ -> new ArrayList<>()).add(process);
          }
        }
      }
    } catch (IOException e) {
      run.results().logEvent("faults are limited to instances and clients: " + e.getMessage());
    }
  }

  private List<FaultKind> selectKinds(ScenarioRun run) {
    List<FaultKind> kinds = new ArrayList<>();
    for (FaultKind kind : requestedKinds != null ? requestedKinds : List.of(FaultKind.values())) {
      if (kind.role == null || localProcesses.containsKey(kind.role)) {
        kinds.addAll(Collections.nCopies(requestedKinds != null ? 1 : kind.defaultWeight, kind));
      } else if (requestedKinds != null) {
        throw new IllegalArgumentException(
            "--faults " + kind + " needs a running local cluster in " + run.clusterDirectory());
      }
    }
    return kinds;
  }

  private void runSequence(
      ScenarioRun run, List<FaultKind> kinds, long endNanos, RandomGenerator random) {
    while (true) {
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
      Duration duration =
          fixedDuration != null
              ? fixedDuration
              : Duration.ofMillis(random.nextInt(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS));
      // Targets have their own generator, so the seed alone determines kinds and durations.
      var targetRandom = new SplittableRandom(random.nextLong());
      if (System.nanoTime() + 2 * interval.toNanos() + duration.toNanos() - endNanos > 0) {
        return;
      }
      Tasks.sleepFor(interval);
      try {
        run.injectFault(kind.toString(), () -> injectFault(run, kind, duration, targetRandom));
      } catch (IOException e) {
        run.results().logEvent(kind + " failed and is not counted: " + e.getMessage());
      }
    }
  }

  private void injectFault(
      ScenarioRun run, FaultKind kind, Duration duration, RandomGenerator random)
      throws IOException {
    switch (kind) {
      case KILL_INSTANCE ->
          run.fleet().killInstances(run.fleet().drawInstanceIds(1, List.of(), random));
      case KILL_ALL_INSTANCES ->
          run.fleet()
              .killInstances(run.fleet().drawInstanceIds(Integer.MAX_VALUE, List.of(), random));
      case FREEZE_INSTANCE -> {
        try (var _ =
            run.fleet().freezeInstances(run.fleet().drawInstanceIds(1, List.of(), random))) {
          Tasks.sleepFor(duration);
        }
      }
      case RESIZE_FLEET -> resizeFleet(run, random);
      case KILL_CLIENT -> run.load().getFaultyClient().crashAndRestart();
      case FREEZE_CLIENT -> run.load().getFaultyClient().freezeFor(duration);
      case PARTITION_CLIENTS -> partitionClients(run, duration, random);
      case PARTITION_STORE -> partitionStoreNode(run, duration, random);
      case KILL_STORE, KILL_COORDINATOR, KILL_INVOKER ->
          stopProcesses(run, drawProcesses(kind, 1, random), InstanceSignal.KILL, duration);
      case FREEZE_STORE, FREEZE_COORDINATOR, FREEZE_INVOKER ->
          stopProcesses(run, drawProcesses(kind, 1, random), InstanceSignal.STOP, duration);
      case KILL_TWO_COORDINATORS ->
          stopProcesses(run, drawProcesses(kind, 2, random), InstanceSignal.KILL, duration);
      case FREEZE_TWO_COORDINATORS ->
          stopProcesses(run, drawProcesses(kind, 2, random), InstanceSignal.STOP, duration);
      case KILL_ALL_STORES ->
          stopProcesses(
              run, drawProcesses(kind, Integer.MAX_VALUE, random), InstanceSignal.KILL, duration);
      case FREEZE_ALL_STORES ->
          stopProcesses(
              run, drawProcesses(kind, Integer.MAX_VALUE, random), InstanceSignal.STOP, duration);
    }
  }

  /** Cuts off one instance from only the load's clients. */
  private static void partitionClients(ScenarioRun run, Duration duration, RandomGenerator random)
      throws IOException {
    String address =
        drawAddress(
            run.fleet().listServingInstances().stream().map(InstanceStatus::getAddress).toList(),
            random);
    run.load().setPartitioned(address, true);
    Tasks.sleepFor(duration);
    run.load().setPartitioned(address, false);
  }

  /** Cuts off one store node from only the namenodes. */
  private static void partitionStoreNode(ScenarioRun run, Duration duration, RandomGenerator random)
      throws IOException {
    String address = drawAddress(run.settings().getAddresses(Setting.STORE_ADDRESSES), random);
    try (StoreAdmin admin = new StoreAdmin(run.settings())) {
      admin.partitionFromClients(address, duration);
    } catch (StoreException e) {
      throw new IOException(e.getMessage(), e);
    }
    Tasks.sleepFor(duration);
  }

  private static String drawAddress(List<String> addresses, RandomGenerator random)
      throws IOException {
    if (addresses.isEmpty()) {
      throw new IOException("no server is available as a target");
    }
    return addresses.get(random.nextInt(addresses.size()));
  }

  /** Chooses a size from two thirds of the initial one to twice that one. */
  private synchronized void resizeFleet(ScenarioRun run, RandomGenerator random)
      throws IOException {
    int maxDecrease = Math.max(1, initialInstanceCount / 3);
    int instanceCount =
        Math.max(2, initialInstanceCount + random.nextInt(-maxDecrease, initialInstanceCount + 1));
    if (sizeOverride == null) {
      sizeOverride = run.fleet().fixSize(instanceCount);
    } else {
      run.fleet().changeFixedSize(instanceCount);
    }
  }

  private List<RoleProcess> drawProcesses(FaultKind kind, int count, RandomGenerator random) {
    List<RoleProcess> processes =
        new ArrayList<>(localProcesses.getOrDefault(kind.role, List.of()));
    Collections.shuffle(processes, random);
    return processes.subList(0, Math.min(count, processes.size()));
  }

  private void stopProcesses(
      ScenarioRun run, List<RoleProcess> processes, InstanceSignal signal, Duration duration)
      throws IOException {
    run.results()
        .logEvent("  " + signal + " " + processes.stream().map(RoleProcess::getName).toList());
    try (var _ = run.fleet().getUndoLog().addEntry(() -> restoreProcesses(processes))) {
      for (RoleProcess process : processes) {
        if (signal == InstanceSignal.KILL) {
          process.kill();
        } else {
          process.sendSignal(signal);
        }
      }
      Tasks.sleepFor(duration);
    }
  }

  private void restoreProcesses(List<RoleProcess> processes) throws IOException {
    // Concurrent sequences must not start one process twice.
    synchronized (localProcesses) {
      for (RoleProcess process : processes) {
        process.sendSignal(InstanceSignal.CONT);
        process.start();
      }
    }
  }
}
