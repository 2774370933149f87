package io.spatefs.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.spatefs.coordinator.Coordinator;
import io.spatefs.coordinator.assignment.TablePublisher;
import io.spatefs.namenode.lease.CoordinatorLease;
import io.spatefs.platform.FunctionPlatform;
import io.spatefs.platform.Host;
import io.spatefs.protocol.RoutingTables;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.Zones;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.InstanceState;
import io.spatefs.protocol.wire.InstanceStatus;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.LinkFaults;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedNetwork;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three simulated coordinators, and a platform that runs {@link LeaseHolder}s. The round trip is 2
 * ms.
 */
final class ControlPlane implements FunctionPlatform {
  static final int PARTITION_COUNT = 256;

  static final String FAILING_ADDRESS = "failing:1";

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final SimulatedProcess[] coordinators = new SimulatedProcess[3];

  /** The instances that have not exited, the oldest first. */
  final List<LeaseHolder> holders = new ArrayList<>();

  LeaseHolder.Load load = new LeaseHolder.Load(_ -> 0, _ -> 0);
  int capacity = 100;

  /** The instances of a machine whose invoker does not answer. */
  List<Long> unreachableIds = List.of();

  /** If set, the platform has a second, larger machine, which accepts each start and fails it. */
  boolean hasFailingHost;

  /** The coordinators that reach no invoker. */
  List<Integer> cutOffIndexes = List.of();

  /** If set, starts wait in {@link #queuedIds}, as on a saturated machine. */
  boolean queuesStarts;

  final List<Long> queuedIds = new ArrayList<>();

  private final Settings settings;

  /** Returns when the minimum fleet has its partitions. */
  ControlPlane(long seed, Settings settings) {
    this.settings = settings;
    scheduler = new Scheduler(seed, null);
    network = new SimulatedNetwork(scheduler, LinkFaults.createReliable(Scheduler.MILLISECOND));
    Arrays.setAll(coordinators, this::startCoordinator);
    runForMillis(4_000);
  }

  static Settings createSettings(int instanceCount) {
    return ClusterOptions.createDefault(instanceCount, PARTITION_COUNT).settings();
  }

  void restartCoordinator(int index) {
    coordinators[index].crash();
    coordinators[index] = startCoordinator(index);
  }

  private SimulatedProcess startCoordinator(int index) {
    SimulatedProcess process = createProcess("coordinator" + index);
    Network attached = network.attachProcess(process);
    process.execute(
        () ->
            new Coordinator(process, attached, settings, index, createPlatformView(index)).start());
    return process;
  }

  /** Returns this platform as the coordinator with {@code index} sees it. */
  private FunctionPlatform createPlatformView(int index) {
    return Reflection.newProxy(
        FunctionPlatform.class,
        (_, method, arguments) ->
            switch (cutOffIndexes.contains(index) ? method.getName() : "") {
              case "getCapacity" -> 0;
              case "startInstance" -> false;
              default -> method.invoke(this, arguments);
            });
  }

  SimulatedProcess createProcess(String name) {
    return new SimulatedProcess(
        scheduler, name, Principal.SERVER, 10_000, scheduler.getRandom().nextDouble(0.98, 1.02));
  }

  void runForMillis(long millis) {
    scheduler.runFor(millis * Scheduler.MILLISECOND);
  }

  void assertWithinMillis(long millis, BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, millis * Scheduler.MILLISECOND))
        .as("the condition within %d ms", millis)
        .isTrue();
  }

  /** Returns the owner of each partition, in the newest table that an instance has. */
  List<Long> listOwnerIds() {
    LeaseHolder newest =
        Collections.max(holders, Comparator.comparingLong(holder -> holder.view.getVersion()));
    return IntStream.range(0, PARTITION_COUNT).mapToObj(newest::getOwnerId).toList();
  }

  List<Long> listProbationIds() {
    return listInstanceIds(InstanceState.PROBATION);
  }

  /** Asks the assigner which instances are in {@code state}. */
  List<Long> listInstanceIds(InstanceState state) {
    return callAssigner(CoordinatorMessage.newBuilder().setGetStatus(true))
        .getStatus()
        .getInstancesList()
        .stream()
        .filter(instance -> instance.getState() == state)
        .map(InstanceStatus::getInstanceId)
        .toList();
  }

  /** Sends an operator's {@code request} to all coordinators, and returns the assigner's reply. */
  CoordinatorMessage callAssigner(CoordinatorMessage.Builder request) {
    SimulatedProcess operator = createProcess("operator");
    RpcClient rpc = new RpcClient(operator, network.attachProcess(operator));
    List<CoordinatorMessage> replies = new ArrayList<>();
    for (String address : settings.getAddresses(Setting.COORDINATOR_ADDRESSES)) {
      rpc.call(
          address,
          Envelope.newBuilder().setCoordinator(request),
          Duration.ofSeconds(1),
          reply -> {
            CoordinatorMessage message = Objects.requireNonNull(reply).getCoordinator();
            if (!message.getNotAssigner()) {
              replies.add(message);
            }
          });
    }
    assertWithinMillis(100, () -> !replies.isEmpty());
    return replies.getFirst();
  }

  /** Returns the coordinator that published the first instance's table. */
  int getAssignerIndex() {
    return (int)
        (holders.getFirst().view.getVersion()
            % RoutingTables.VERSION_STRIDE
            / TablePublisher.OFFSETS_PER_COORDINATOR);
  }

  @Override
  public int getCapacity() {
    return capacity;
  }

  @Override
  public boolean startInstance(long instanceId) {
    if (holders.size() >= capacity) {
      return false;
    }
    if (queuesStarts) {
      return queuedIds.add(instanceId);
    }
    SimulatedProcess process = createProcess("instance" + instanceId + ":1");
    Network attached = network.attachProcess(process);
    var lease = new CoordinatorLease(process, attached, settings, instanceId, process.toString());
    LeaseHolder holder = new LeaseHolder(instanceId, process, attached, lease, () -> load);
    holders.add(holder);
    process.addCrashListener(() -> holders.remove(holder));
    process.execute(
        () -> {
          lease.start(holder);
          lease.activate();
        });
    return true;
  }

  @Override
  public boolean startInstance(long instanceId, Host host, boolean train) {
    return host.address().equals(FAILING_ADDRESS) || startInstance(instanceId);
  }

  @Override
  public List<Host> listHosts() {
    return hasFailingHost
        ? List.of(
            new Host(
                "healthy:1",
                Zones.NONE,
                8,
                100,
                0,
                holders.stream().map(holder -> holder.id).toList(),
                true),
            new Host(FAILING_ADDRESS, Zones.NONE, 16, 100, 0, List.of(), true))
        : List.of();
  }

  @Override
  public void stopInstance(long instanceId) {
    queuedIds.remove(Long.valueOf(instanceId));
    holders.stream()
        .filter(holder -> holder.id == instanceId && !unreachableIds.contains(instanceId))
        .findAny()
        .ifPresent(holder -> holder.process.crash());
  }

  @Override
  public void signalInstance(long instanceId, InstanceSignal signal, Consumer<Boolean> callback) {
    throw new UnsupportedOperationException("tests signal processes directly");
  }

  @Override
  public List<InstanceProcess> listReachableInstances() {
    return listInstances().stream()
        .filter(process -> !unreachableIds.contains(process.getInstanceId()))
        .toList();
  }

  @Override
  public List<InstanceProcess> listInstances() {
    return Stream.concat(
            holders.stream()
                .map(
                    holder ->
                        InstanceProcess.newBuilder()
                            .setInstanceId(holder.id)
                            .setAddress(holder.process.toString())),
            queuedIds.stream().map(id -> InstanceProcess.newBuilder().setInstanceId(id)))
        .map(InstanceProcess.Builder::build)
        .toList();
  }
}
