package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.ReadReplicas;
import io.spatefs.protocol.wire.RoutingTable;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedPlatform;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Writers of directories that read replicas keep listing. */
class ReadReplicaScenarioTest {
  private final Scenario scenario =
      new Scenario(ClusterOptions.createDefault(4, 4).withSetting(Setting.SPLIT_RATE, 10));
  private final SimulatedProcess reader =
      scenario.cluster.createProcess("reader", Principal.SERVER);
  private final RpcClient rpc =
      new RpcClient(reader, scenario.cluster.getNetwork().attachProcess(reader));

  @Test
  void renameBetweenTwoListedDirectoriesInvalidatesEachOnce() {
    List<SpatePath> directories = List.of(SpatePath.parse("/a"), SpatePath.parse("/a/z"));
    for (SpatePath directory : directories) {
      runSuccessfully(scenario.first, Requests.mkdir(directory, 0755));
      createFiles(directory, 4);
    }
    runSuccessfully(scenario.first, createFile(SpatePath.parse("/a/moved")));
    assertThat(scenario.getPartition(directories.getLast()))
        .isEqualTo(scenario.getPartition(directories.getFirst()));
    List<String> replicas = addReplicas(directories.getFirst());
    for (int index = 0; index < 32; index++) {
      listRepeatedly(replicas.get(index % 2), directories.get(index % 2));
    }
    scenario.scheduler.runFor(50 * Scheduler.MILLISECOND);

    AtomicInteger invalidationCount = new AtomicInteger();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (_, envelope) -> {
              invalidationCount.addAndGet(envelope.getPeer().getInvalidation().getNamesCount());
              return false;
            });

    for (int index = 0; index < 20; index++) {
      ClientRequest.Builder rename =
          Requests.rename(
              directories.get(index % 2).resolve("moved"),
              directories.get(1 - index % 2).resolve("moved"),
              false);
      invalidationCount.set(0);
      runSuccessfully(scenario.first, rename);
      assertThat(invalidationCount).hasValueLessThanOrEqualTo(directories.size());
    }
  }

  @Test
  void replicaLeavesASplitDirectoryToItsOwner() {
    SpatePath directory = scenario.makeDirectory(SpatePath.parse("/split"));
    createFiles(directory, 50);
    scenario.scheduler.runFor(Scheduler.SECOND);
    Set<SimulatedProcess> fragmentReaders = new HashSet<>();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) -> {
              if (envelope.getPeer().getRequest().hasReadFragment()) {
                fragmentReaders.add(sender.getProcess());
              }
              return false;
            });

    addReplicas(directory).forEach(replica -> listRepeatedly(replica, directory));
    scenario.scheduler.runFor(100 * Scheduler.MILLISECOND);

    assertThat(fragmentReaders)
        .as("a replica may give up while it has range locks")
        .containsExactly(scenario.getOwner(directory));
  }

  private void createFiles(SpatePath directory, int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      runSuccessfully(scenario.first, createFile(directory.resolve("f" + index)));
    }
  }

  private void listRepeatedly(String address, SpatePath directory) {
    sendRepeatedly(
        address,
        Requests.list(directory, 1).setPartition(scenario.getPartition(directory)).build());
  }

  private void sendRepeatedly(String address, ClientRequest request) {
    rpc.call(
        address,
        Envelope.newBuilder().setClientRequest(request),
        Duration.ofMinutes(1),
        _ -> sendRepeatedly(address, request));
  }

  /**
   * Makes all other instances replicas of the partition of {@code directory}. Returns their
   * addresses.
   */
  private List<String> addReplicas(SpatePath directory) {
    List<SimulatedPlatform.Instance> instances = scenario.cluster.getPlatform().getInstances();
    RoutingTable.Builder table = RoutingTable.newBuilder().setVersion(Long.MAX_VALUE / 2);
    ReadReplicas.Builder replicas =
        table.addReadReplicasBuilder().setPartition(scenario.getPartition(directory));
    for (SimulatedPlatform.Instance instance : instances) {
      if (!instance.process().equals(scenario.getOwner(directory))) {
        replicas.addInstanceIndexes(table.getInstancesCount());
      }
      table.addInstancesBuilder().setInstanceId(instance.id()).setAddress(instance.address());
    }
    for (int partition = 0; partition < scenario.cluster.getPartitionCount(); partition++) {
      long ownerId =
          scenario.cluster.getStore().getContents().getState(partition).getOwner().getInstanceId();
      table
          .addRunLengths(1)
          .addRunOwners(
              instances.indexOf(scenario.cluster.getPlatform().findInstance(ownerId)) + 1);
    }
    Envelope envelope =
        Envelope.newBuilder()
            .setCoordinator(CoordinatorMessage.newBuilder().setTable(table))
            .build();
    for (SimulatedProcess namenode : scenario.cluster.getNamenodes()) {
      scenario.cluster.getNetwork().listConnections(namenode).stream()
          .filter(
              connection ->
                  scenario.cluster.getCoordinators().contains(connection.getPeer().getProcess()))
          .forEach(connection -> connection.injectMessage(envelope));
    }
    scenario.scheduler.runFor(10 * Scheduler.MILLISECOND);
    return replicas.getInstanceIndexesList().stream()
        .map(index -> instances.get(index).address())
        .toList();
  }
}
