package io.spatefs.bench.target;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.report.Latencies;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.CoordinatorStatus;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceState;
import io.spatefs.protocol.wire.InstanceStatus;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the counters of a Spate cluster with the cluster secret. */
final class ClusterObserver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterObserver.class);
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration ROUND_TRIP_PROBE_DURATION = Duration.ofMillis(600);

  private record ProcessKey(String role, String address, long pid) {}

  /** A total that continues when its source restarts, as it does with all coordinators. */
  private static final class MonotonicTotal {
    private long total;
    private long lastSample;

    long addSample(long sample) {
      total += Math.max(0, sample - lastSample);
      lastSample = sample;
      return total;
    }
  }

  private final Settings settings;
  private final MonotonicTotal namenodeCpuMicros = new MonotonicTotal();
  private final MonotonicTotal storeReadCount = new MonotonicTotal();
  private final FleetDiagnosis diagnosis = new FleetDiagnosis();
  private final ControlClient control;
  private final NettyRuntime runtime;
  private final RpcClient rpc;
  private Map<String, Long> initialPool = Map.of();

  /** Keeps the last value of a process that has exited, so that the sums never fall. */
  private final Map<ProcessKey, Long> cpuMicros = new HashMap<>();

  /** One value per sample and instance that committed. */
  private final Latencies commitMedians = new Latencies();

  ClusterObserver(Settings settings) {
    this.settings = settings;
    control = new ControlClient(settings);
    runtime = NettyRuntime.createOperator(settings);
    rpc = new RpcClient(runtime, runtime);
  }

  synchronized @Nullable ServerSample sampleServers() {
    FleetStatus fleet;
    try {
      fleet = control.getStatus();
    } catch (IOException e) {
      LOGGER.warn("cannot read the fleet status: {}", e.getMessage());
      return null;
    }
    if (initialPool.isEmpty()) {
      List<InstanceProcess> spares = fleet.getPool().getSparesList();
      initialPool =
          Map.of(
              "suspended_count",
              spares.stream().filter(InstanceProcess::getSuspended).count(),
              "resident_bytes",
              spares.stream().mapToLong(InstanceProcess::getResidentBytes).sum(),
              "training_cpu_seconds",
              fleet.getTotals().getTrainingCpuMicros() / 1_000_000);
    }
    for (CoordinatorStatus coordinator : fleet.getCoordinatorsList()) {
      cpuMicros.put(
          new ProcessKey("coordinator", coordinator.getAddress(), coordinator.getPid()),
          coordinator.getProcessCpuMicros());
    }
    fleet.getInstancesList().stream()
        .mapToInt(instance -> instance.getReport().getCommitP50Micros())
        .filter(micros -> micros > 0)
        .forEach(commitMedians::recordMicros);
    sampleStoreNodes();
    Map<String, Long> cpuMicrosByRole = new HashMap<>();
    cpuMicros.forEach((process, micros) -> cpuMicrosByRole.merge(process.role, micros, Long::sum));
    cpuMicrosByRole.put(
        "namenode",
        namenodeCpuMicros.addSample(fleet.getTotals().getProcessCpuMicros())
            + fleet.getInstancesList().stream()
                .mapToLong(ClusterObserver::readUnreportedCpuMicros)
                .sum());
    return new ServerSample(
        fleet.getInstancesCount() + fleet.getStartingInstanceCount(),
        storeReadCount.addSample(fleet.getTotals().getStoreReadCount()),
        cpuMicrosByRole,
        diagnosis.diagnoseFleet(fleet.getInstancesList(), System.nanoTime()));
  }

  /** Describes the spares at the first sample, with the CPU time of all earlier trainings. */
  synchronized Map<String, Long> getInitialPool() {
    return initialPool;
  }

  /** Returns the median time for which the sampled namenodes waited for a commit, or 0. */
  synchronized double getCommitMillis() {
    return commitMedians.getPercentileMillis(50);
  }

  /** Returns the median time of a minimal call to a namenode, or 0 if none answers. */
  double measureRoundTripMillis() throws IOException {
    List<InstanceStatus> instances =
        control.getStatus().getInstancesList().stream()
            .filter(instance -> instance.getState() == InstanceState.ACTIVE)
            .limit(2)
            .toList();
    Latencies latencies = new Latencies();
    for (InstanceStatus instance : instances) {
      long endNanos = System.nanoTime() + ROUND_TRIP_PROBE_DURATION.toNanos() / instances.size();
      CountDownLatch finished = new CountDownLatch(1);
      runtime.execute(() -> timeCalls(instance.getAddress(), endNanos, latencies, finished));
      Uninterruptibles.awaitUninterruptibly(finished);
    }
    return latencies.getPercentileMillis(50);
  }

  /** Stays on the loop, because waking another thread can take longer than a local round trip. */
  private void timeCalls(
      String address, long endNanos, Latencies latencies, CountDownLatch finished) {
    Envelope.Builder request =
        Envelope.newBuilder()
            .setRoutingRequest(RoutingRequest.newBuilder().setKnownVersion(Long.MAX_VALUE));
    long startNanos = System.nanoTime();
    if (startNanos - endNanos >= 0) {
      finished.countDown();
      return;
    }
    rpc.call(
        address,
        request,
        CALL_TIMEOUT,
        reply -> {
          if (reply != null) {
            latencies.recordMicros((System.nanoTime() - startNanos) / 1000);
          }
          timeCalls(address, endNanos, latencies, finished);
        });
  }

  @Override
  public void close() {
    control.close();
    runtime.close();
  }

  private void sampleStoreNodes() {
    StoreMessage request =
        StoreMessage.newBuilder().setAdminRequest(StoreAdminRequest.getDefaultInstance()).build();
    Maps.toMap(
            settings.getAddresses(Setting.STORE_ADDRESSES),
            address -> callServer(address, Envelope.newBuilder().setStore(request)))
        .forEach(
            (address, reply) ->
                reply
                    .join()
                    .map(envelope -> envelope.getStore().getStatus())
                    .ifPresent(
                        node ->
                            cpuMicros.put(
                                new ProcessKey("store", address, node.getPid()),
                                node.getProcessCpuNanos() / 1000)));
  }

  private CompletableFuture<Optional<Envelope>> callServer(
      String address, Envelope.Builder request) {
    CompletableFuture<Optional<Envelope>> result = new CompletableFuture<>();
    runtime.execute(
        () ->
            rpc.call(
                address,
                request,
                CALL_TIMEOUT,
                reply -> result.complete(Optional.ofNullable(reply))));
    return result;
  }

  /** A load report is up to half a second old, but a local process can be read directly. */
  private static long readUnreportedCpuMicros(InstanceStatus instance) {
    if (!instance.getAddress().startsWith("127.")) {
      return 0;
    }
    return ProcessHandle.of(instance.getPid())
        .map(
            process ->
                Math.max(
                    0,
                    ServerSample.readCpuMicros(process)
                        - instance.getReport().getProcessCpuMicros()))
        .orElse(0L);
  }
}
