package io.spatefs.bench.probe;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.client.Requests;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InvokerMessage;
import io.spatefs.protocol.wire.InvokerState;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Adds one instance to a running fleet, times its first replies, and restores the fleet's limits.
 */
public final class StartProbe implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The owner of any partition can answer this, once it has resolved the root. */
  private static final SpatePath MISSING_PATH = SpatePath.parse("/.spate-start-probe/missing");

  private final List<String> invokerAddresses;
  private final ControlClient control;
  private final NettyRuntime runtime;
  private final RpcClient rpc;
  private final Map<String, InvokerState> invokerStates = new ConcurrentHashMap<>();

  /** When an invoker first listed each instance id, which is before it forks the process. */
  private final Map<Long, Long> acceptedNanos = new ConcurrentHashMap<>();

  /**
   * Times count from when an invoker accepted the start.
   *
   * @param firstReply until the result of a stat, which the instance may have relayed
   * @param firstOwnerReply until the result of a stat in a partition that the instance owns
   */
  public record Measurement(Duration firstReply, Duration firstOwnerReply) {}

  public StartProbe(Settings settings) {
    invokerAddresses = settings.getAddresses(Setting.INVOKER_ADDRESSES);
    control = new ControlClient(settings);
    runtime = NettyRuntime.createOperator(settings);
    rpc = new RpcClient(runtime, runtime);
    invokerAddresses.forEach(this::subscribeToInvoker);
  }

  public Measurement measureStart() throws IOException {
    for (String address : invokerAddresses) {
      pollUntilPresent(
          "state of invoker " + address, () -> Optional.ofNullable(invokerStates.get(address)));
    }
    Set<Long> earlierIds = Set.copyOf(acceptedNanos.keySet());
    int instanceCount = control.getStatus().getInstancesCount() + 1;
    control.overrideLimits(instanceCount, instanceCount);
    try {
      InstanceProcess process = pollUntilPresent("new instance", () -> findNewProcess(earlierIds));
      long startNanos = Objects.requireNonNull(acceptedNanos.get(process.getInstanceId()));
      pollUntilPresent("reply", () -> sendStat(process, Partitioning.ROOT_PARTITION));
      Duration firstReply = Duration.ofNanos(System.nanoTime() - startNanos);
      // Only a relayed result carries a routing version.
      pollUntilPresent(
          "reply as an owner",
          () ->
              findAssignedPartition(process)
                  .flatMap(partition -> sendStat(process, partition))
                  .filter(reply -> reply.getRoutingVersion() == 0));
      return new Measurement(firstReply, Duration.ofNanos(System.nanoTime() - startNanos));
    } finally {
      control.restoreLimits();
    }
  }

  @Override
  public void close() {
    control.close();
    runtime.close();
  }

  private void subscribeToInvoker(String address) {
    runtime
        .connect(
            address,
            (_, envelope) -> {
              InvokerState state = envelope.getInvoker().getState();
              state
                  .getInstancesList()
                  .forEach(
                      process ->
                          acceptedNanos.putIfAbsent(process.getInstanceId(), System.nanoTime()));
              invokerStates.put(address, state);
            })
        .send(
            Envelope.newBuilder()
                .setInvoker(InvokerMessage.newBuilder().setSubscribe(true))
                .build());
  }

  private Optional<InstanceProcess> findNewProcess(Set<Long> earlierIds) {
    return invokerStates.values().stream()
        .flatMap(state -> state.getInstancesList().stream())
        .filter(process -> process.getPid() != 0 && !earlierIds.contains(process.getInstanceId()))
        .findFirst();
  }

  private Optional<Integer> findAssignedPartition(InstanceProcess process) {
    RoutingReply routing =
        callInstance(
                process,
                Envelope.newBuilder().setRoutingRequest(RoutingRequest.getDefaultInstance()))
            .getRoutingReply();
    RoutingView view = new RoutingView(routing.getTable());
    return IntStream.range(0, routing.getPartitionCount())
        .filter(
            partition -> {
              RoutedInstance owner = view.getOwner(partition);
              return owner != null && owner.getInstanceId() == process.getInstanceId();
            })
        .boxed()
        .findFirst();
  }

  private Optional<ClientReply> sendStat(InstanceProcess process, int partition) {
    var request = Requests.stat(MISSING_PATH).setPartition(partition);
    return Optional.of(
            callInstance(process, Envelope.newBuilder().setClientRequest(request)).getClientReply())
        .filter(reply -> reply.getStatus() == Status.NOT_FOUND);
  }

  /** Returns an empty envelope if the call fails. */
  private Envelope callInstance(InstanceProcess process, Envelope.Builder request) {
    var result = new CompletableFuture<Envelope>();
    runtime.execute(
        () ->
            rpc.call(
                process.getAddress(),
                request,
                TIMEOUT,
                reply ->
                    result.complete(
                        Objects.requireNonNullElse(reply, Envelope.getDefaultInstance()))));
    return result.join();
  }

  private static <T> T pollUntilPresent(String description, Supplier<Optional<T>> query)
      throws IOException {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      Optional<T> result = query.get();
      if (result.isPresent()) {
        return result.get();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    throw new IOException("no " + description + " within " + TIMEOUT.toSeconds() + " s");
  }
}
