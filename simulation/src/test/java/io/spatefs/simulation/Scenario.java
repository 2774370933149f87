package io.spatefs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.FleetLimits;
import io.spatefs.protocol.wire.HandoffRequest;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.cluster.SimulatedPlatform;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedConnection;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.store.InMemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A cluster without random faults, with two clients, for tests that place each fault themselves.
 */
final class Scenario {
  final Scheduler scheduler = new Scheduler(1, null);
  final SimulatedCluster cluster;
  final SimulatedClient first;
  final SimulatedClient second;

  /** A message that was taken out of the network. */
  record Intercepted(SimulatedConnection sender, Envelope envelope) {
    void deliverMessage() {
      sender.getPeer().injectMessage(envelope);
    }
  }

  Scenario(ClusterOptions options) {
    this(options, _ -> {});
  }

  /** {@code importer} writes to the store before the cluster starts. */
  Scenario(ClusterOptions options, Consumer<SimulatedCluster> importer) {
    cluster = new SimulatedCluster(scheduler, options);
    importer.accept(cluster);
    first = cluster.addClient(Principal.SERVER, ClientMode.DIRECT);
    second = cluster.addClient(Principal.SERVER, ClientMode.DIRECT);
    runSuccessfully(first, Requests.stat(SpatePath.ROOT));
    runSuccessfully(second, Requests.stat(SpatePath.ROOT));
    // An instance that starts late gets its partitions only seconds after the others.
    int ownerCount = Math.min(cluster.getNamenodes().size(), cluster.getPartitionCount());
    do {
      scheduler.runFor(Scheduler.SECOND / 2);
    } while (countOwners() < ownerCount && scheduler.getNanos() < 5 * Scheduler.SECOND);
  }

  private long countOwners() {
    return IntStream.range(0, cluster.getPartitionCount())
        .mapToLong(
            partition ->
                cluster.getStore().getContents().getState(partition).getOwner().getInstanceId())
        .distinct()
        .count();
  }

  List<Long> listEpochs() {
    return IntStream.range(0, cluster.getPartitionCount())
        .mapToObj(partition -> cluster.getStore().getContents().getState(partition).getEpoch())
        .toList();
  }

  static Attributes runSuccessfully(SimulatedClient client, ClientRequest.Builder request) {
    ClientReply reply = client.runOperation(request);
    assertThat(reply.getStatus()).as("%s", request).isEqualTo(Status.OK);
    return Messages.parse(Attributes.parser(), reply.getAttributes());
  }

  static ClientRequest.Builder createFile(SpatePath path) {
    return Requests.create(path, Requests.DEFAULT_FILE_MODE, false);
  }

  /** Makes a directory whose subdirectories start groups of their own. */
  SpatePath makeDirectory(SpatePath path) {
    runSuccessfully(second, Requests.mkdir(path, Requests.DEFAULT_DIRECTORY_MODE));
    second.replaceSession();
    return path;
  }

  List<SpatePath> makeDirectories(SpatePath parent, String namePrefix, int directoryCount) {
    return IntStream.range(0, directoryCount)
        .mapToObj(index -> makeDirectory(parent.resolve(namePrefix + index)))
        .toList();
  }

  /** Makes a directory whose children belong to an instance that owns none of their ancestors. */
  SpatePath makeDirectoryOnOtherInstance(SpatePath parent) {
    return makeDirectory(findPathOnOtherInstance(parent));
  }

  /** Returns the path that {@link #makeDirectoryOnOtherInstance} would make. */
  SpatePath findPathOnOtherInstance(SpatePath parent) {
    Set<SimulatedProcess> ancestorOwners = new HashSet<>();
    for (int depth = 0; depth <= parent.getDepth(); depth++) {
      ancestorOwners.add(getOwner(parent.getPrefix(depth)));
    }
    for (int index = 0; index < 1_000; index++) {
      if (!ancestorOwners.contains(getOwner(parent.resolve("d" + index)))) {
        return parent.resolve("d" + index);
      }
    }
    throw new AssertionError("every instance owns an ancestor of " + parent);
  }

  /** Moves {@code directory} into {@code parent} and back, which reduces the parent's rank. */
  void moveInAndOut(SpatePath directory, SpatePath parent) {
    runSuccessfully(second, Requests.rename(directory, parent.resolve("moved"), false));
    runSuccessfully(second, Requests.rename(parent.resolve("moved"), directory, false));
  }

  /** Returns the stored child partition of {@code directory}, or its hash if it is missing. */
  int getPartition(SpatePath directory) {
    return findStoredEntry(directory)
        .map(EntryRow::getChildPartition)
        .orElseGet(() -> Partitioning.hashDirectory(directory, cluster.getPartitionCount()));
  }

  Optional<EntryRow> findStoredEntry(SpatePath directory) {
    InMemoryStore store = cluster.getStore().getContents();
    EntryRow entry = RecordKeys.DEFAULT_ROOT;
    for (int index = 0; index < directory.getDepth(); index++) {
      ByteString row =
          store
              .copyRows(entry.getChildPartition(), Table.NAMESPACE)
              .get(RecordKeys.encodeEntryKey(entry.getId(), directory.getNameBytes(index)));
      if (row == null) {
        return Optional.empty();
      }
      entry = Messages.parse(EntryRow.parser(), row);
    }
    return Optional.of(entry);
  }

  /** Returns the owner of the partition of {@link #getPartition}. */
  SimulatedProcess getOwner(SpatePath directory) {
    return getOwnerInstance(directory).process();
  }

  /**
   * Returns a function that sends one attempt of a stat to the current owner, on one connection.
   */
  Supplier<Status> pinStatToOwner(SpatePath path) {
    String address = getOwnerInstance(path.getParent()).address();
    SimulatedProcess process =
        cluster.createProcess("reader", new Principal("alice", List.of(), false, false));
    RpcClient rpc = new RpcClient(process, cluster.getNetwork().attachProcess(process));
    int partition = getPartition(path.getParent());
    var request =
        Envelope.newBuilder().setClientRequest(Requests.stat(path).setPartition(partition));
    return () -> {
      List<Envelope> replies = new ArrayList<>();
      rpc.call(address, request, Duration.ofMinutes(1), replies::add);
      return awaitElement(replies).getClientReply().getStatus();
    };
  }

  /** Sends one attempt, unchanged, from a new process of {@code user} to the owner of its path. */
  ClientReply sendAttempt(String user, ClientRequest attempt) {
    String address = getOwnerInstance(SpatePath.decode(attempt.getPath()).getParent()).address();
    return callServer(
            address,
            new Principal(user, List.of(), false, false),
            Envelope.newBuilder().setClientRequest(attempt))
        .getClientReply();
  }

  /** Sends {@code request} from a new process of {@code caller}, and runs until its reply. */
  Envelope callServer(String address, Principal caller, Envelope.Builder request) {
    SimulatedProcess process = cluster.createProcess(caller.user(), caller);
    List<Envelope> replies = new ArrayList<>();
    new RpcClient(process, cluster.getNetwork().attachProcess(process))
        .call(address, request, Duration.ofMinutes(1), replies::add);
    return awaitElement(replies);
  }

  void resizeFleet(int instanceCount) {
    var limits =
        FleetLimits.newBuilder().setMinInstances(instanceCount).setMaxInstances(instanceCount);
    for (String address : cluster.getCoordinatorAddresses()) {
      callServer(
          address,
          Principal.SERVER,
          Envelope.newBuilder()
              .setCoordinator(CoordinatorMessage.newBuilder().setOverrideLimits(limits)));
    }
  }

  /** Asks the root's owner for its partition from a new process, and returns that process. */
  SimulatedProcess startRootHandoff(Consumer<Envelope> callback) {
    PartitionState state = cluster.getStore().getContents().getState(Partitioning.ROOT_PARTITION);
    SimulatedProcess successor = cluster.createProcess("successor", Principal.SERVER);
    // No coordinator has this version, as after a restart of all of them.
    var request =
        HandoffRequest.newBuilder()
            .setOwnerInstanceId(state.getOwner().getInstanceId())
            .setSuccessorAddress("successor:1")
            .setRoutingVersion(Long.MAX_VALUE)
            .addPartitions(Partitioning.ROOT_PARTITION)
            .addEpochs(state.getEpoch());
    new RpcClient(successor, cluster.getNetwork().attachProcess(successor))
        .call(
            state.getOwner().getAddress(),
            Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setHandoffRequest(request)),
            Duration.ofSeconds(1),
            callback::accept);
    return successor;
  }

  SimulatedPlatform.Instance getOwnerInstance(SpatePath directory) {
    int partition = getPartition(directory);
    LeaseId owner = cluster.getStore().getContents().getState(partition).getOwner();
    return cluster.getPlatform().findInstance(owner.getInstanceId());
  }

  Status getStatStatus(SpatePath path) {
    return second.runOperation(Requests.stat(path)).getStatus();
  }

  /** Starts {@code request} on the first client. The supplier runs until it has its outcome. */
  Supplier<ClientReply> startOperation(ClientRequest.Builder request) {
    List<ClientReply> replies = new ArrayList<>();
    first.startOperation(request, replies::add);
    return () -> awaitElement(replies);
  }

  /** Runs until a message that satisfies {@code condition} is sent, and withholds it. */
  Intercepted interceptNext(Predicate<Envelope> condition) {
    List<Intercepted> intercepted = new ArrayList<>();
    cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) ->
                intercepted.isEmpty()
                    && condition.test(envelope)
                    && intercepted.add(new Intercepted(sender, envelope)));
    return awaitElement(intercepted);
  }

  /** Returns the messages that are sent during {@code action}. */
  List<Envelope> recordMessages(Runnable action) {
    List<Envelope> messages = new ArrayList<>();
    cluster.getNetwork().setInterceptor((_, envelope) -> !messages.add(envelope));
    action.run();
    return List.copyOf(messages);
  }

  Duration measureDuration(Runnable action) {
    long startNanos = scheduler.getNanos();
    action.run();
    return Duration.ofNanos(scheduler.getNanos() - startNanos);
  }

  /** Runs {@code requests} at once and returns their statuses. */
  List<Status> runConcurrently(List<ClientRequest.Builder> requests) {
    return runConcurrently(second, requests);
  }

  List<Status> runConcurrently(SimulatedClient client, List<ClientRequest.Builder> requests) {
    List<Status> statuses = new ArrayList<>();
    requests.forEach(
        request -> client.startOperation(request, reply -> statuses.add(reply.getStatus())));
    waitUntil(() -> statuses.size() == requests.size());
    return statuses;
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 30 * Scheduler.SECOND))
        .as("condition holds within 30 simulated seconds")
        .isTrue();
  }

  <T> T awaitElement(List<T> results) {
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
