package io.spatefs.simulation;

import static io.spatefs.simulation.runtime.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import io.spatefs.chaos.history.Operation;
import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.check.StoredNamespace;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: a cluster, a workload and faults that all follow from a seed, and then the checks. */
public final class Simulation {
  private static final long FAULT_PHASE_NANOS = 6 * SECOND;
  private static final long RECOVERY_TIMEOUT_NANOS = 30 * SECOND;

  /** What one or more runs did. */
  public record Totals(
      long operationCount,
      long mutationCount,
      long cacheHitCount,
      long resumptionCount,
      long splitCount,
      long eventCount,
      long simulatedNanos) {
    Totals addTotals(Totals other) {
      return new Totals(
          operationCount + other.operationCount,
          mutationCount + other.mutationCount,
          cacheHitCount + other.cacheHitCount,
          resumptionCount + other.resumptionCount,
          splitCount + other.splitCount,
          eventCount + other.eventCount,
          simulatedNanos + other.simulatedNanos);
    }
  }

  private Simulation() {}

  /** Throws an {@link AssertionError} if a check fails, and whatever production code throws. */
  public static Totals runSeed(long seed, @Nullable Consumer<String> traceSink) {
    Scheduler scheduler = new Scheduler(seed, traceSink);
    ClusterOptions drawn = ClusterOptions.drawOptions(scheduler);
    ClusterOptions options =
        switch (Math.floorMod(seed, 5)) {
          case 0 -> drawn.withZones();
          case 1 -> drawn.withStoreNodes();
          default -> drawn;
        };
    scheduler.traceEvent(() -> options.getNamenodeOptions().toString());
    SimulatedCluster cluster = new SimulatedCluster(scheduler, options);
    cluster
        .getPlatform()
        .setExitReportLossProbability(scheduler.drawElement(List.of(0.0, 0.5, 1.0)));
    if (scheduler.drawBoolean(0.25)) {
      // More files than one store scan returns; rarely, so many that the cache trims the directory.
      ImportedDirectory.storeFiles(
          cluster, scheduler.drawBoolean(0.04) ? 4_400 : 150, scheduler.drawBoolean(0.5));
    }
    SimulatedClient auditor = cluster.addClient(Principal.SERVER, ClientMode.DIRECT);
    if (scheduler.drawBoolean(0.9)) {
      auditor.runOperation(Requests.stat(SpatePath.ROOT));
    }
    listImportedFiles(cluster, auditor);
    Workload workload =
        new Workload(
            cluster, scheduler.getRandom().nextInt(3, 11), /* withMounts= */ seed % 2 != 0);
    WallClockFaults wallClocks = new WallClockFaults(cluster);
    FaultInjector faults = new FaultInjector(cluster, workload, wallClocks);
    faults.startFaults();
    // An event, because runFor cannot return while nested freezes keep overlapping.
    scheduler.schedule(FAULT_PHASE_NANOS, faults::stopFaults);
    for (long nanos = SECOND; nanos < FAULT_PHASE_NANOS; nanos += SECOND) {
      scheduler.schedule(nanos, () -> ClusterChecker.runFsck(cluster));
    }
    scheduler.runFor(FAULT_PHASE_NANOS);
    workload.stopClients(RECOVERY_TIMEOUT_NANOS, wallClocks::maskRepairedTimes);
    // Every directory must be readable and writable again, and the caches must agree with the
    // store.
    var stored = new StoredNamespace(cluster.getStore().getContents(), cluster.getPartitionCount());
    for (SpatePath directory : stored.listReachableDirectories().keySet()) {
      auditor.runOperation(Requests.create(directory.resolve("a"), 0644, false));
      auditor.runOperation(Requests.list(directory, Requests.DEFAULT_PAGE_SIZE));
    }
    ClusterChecker.checkCluster(cluster, wallClocks::maskRepairedTimes);
    wallClocks.checkTimestamps();
    return new Totals(
        cluster.getHistory().size(),
        cluster.getHistory().stream().filter(Operation::mayMutate).count(),
        workload.countCacheHits(),
        cluster.getPlatform().getResumptionCount(),
        stored.getSplitDirectoryCount(),
        scheduler.getEventCount(),
        scheduler.getNanos());
  }

  /** Reads a large directory in overlapping pages at once, so that a cache holds all of it. */
  private static void listImportedFiles(SimulatedCluster cluster, SimulatedClient client) {
    List<SpatePath> files =
        cluster.getInitialEntries().keySet().stream().sorted().map(SpatePath::parse).toList();
    for (int index = 0;
        files.size() > Requests.DEFAULT_PAGE_SIZE && index < files.size();
        index += 900) {
      ByteString startAfter = ByteString.copyFromUtf8(index == 0 ? "" : files.get(index).getName());
      client.startOperation(
          Requests.list(files.getLast().getParent(), Requests.DEFAULT_PAGE_SIZE, startAfter),
          _ -> {});
    }
  }
}
