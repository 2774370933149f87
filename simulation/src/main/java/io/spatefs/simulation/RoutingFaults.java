package io.spatefs.simulation;

import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.FleetLimits;
import io.spatefs.protocol.wire.ReadReplicas;
import io.spatefs.protocol.wire.RoutingTable;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.cluster.SimulatedPlatform;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.List;

/** Plays an operator who resizes the fleet, and a second assigner that publishes random tables. */
final class RoutingFaults {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RpcClient operator;
  private long lastVersion;

  RoutingFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    SimulatedProcess process = cluster.createProcess("operator", Principal.SERVER);
    operator = new RpcClient(process, cluster.getNetwork().attachProcess(process));
  }

  /** Must see every message, to know the newest table version. */
  void observeMessage(Envelope envelope) {
    CoordinatorMessage message = envelope.getCoordinator();
    lastVersion =
        Math.max(
            lastVersion,
            Math.max(message.getTable().getVersion(), message.getTableDelta().getVersion()));
  }

  /**
   * A time repair ends every assigner, this one included, and table versions restart from the
   * repaired time.
   */
  void resetVersion() {
    lastVersion = 0;
  }

  void resizeFleet(int instanceCount) {
    var limits =
        FleetLimits.newBuilder().setMinInstances(instanceCount).setMaxInstances(instanceCount);
    sendToCoordinators(
        Envelope.newBuilder()
            .setCoordinator(CoordinatorMessage.newBuilder().setOverrideLimits(limits)));
  }

  /** Sends a random table to the coordinators, and to all namenodes or only to some. */
  void publishRandomTable() {
    List<SimulatedPlatform.Instance> instances = cluster.getPlatform().getInstances();
    if (instances.isEmpty()) {
      return;
    }
    RoutingTable.Builder table = RoutingTable.newBuilder().setVersion(++lastVersion);
    instances.forEach(
        instance ->
            table
                .addInstancesBuilder()
                .setInstanceId(instance.id())
                .setAddress(instance.address()));
    double replicaProbability = scheduler.drawElement(List.of(0.0, 0.5, 1.0));
    for (int partition = cluster.getPartitionCount(); partition > 0; partition--) {
      addPartition(table, replicaProbability);
    }
    var envelope =
        Envelope.newBuilder().setCoordinator(CoordinatorMessage.newBuilder().setTable(table));
    double deliveryProbability = scheduler.drawElement(List.of(0.5, 1.0));
    if (scheduler.drawBoolean(deliveryProbability)) {
      sendToCoordinators(envelope);
    }
    for (SimulatedProcess namenode : cluster.getNamenodes()) {
      if (scheduler.drawBoolean(deliveryProbability)) {
        cluster.getNetwork().listConnections(namenode).stream()
            .filter(
                connection -> cluster.getCoordinators().contains(connection.getPeer().getProcess()))
            .findFirst()
            .ifPresent(connection -> connection.injectMessage(envelope.build()));
      }
    }
  }

  private void addPartition(RoutingTable.Builder table, double replicaProbability) {
    int ownerIndex = scheduler.getRandom().nextInt(table.getInstancesCount());
    ReadReplicas.Builder replicas =
        ReadReplicas.newBuilder().setPartition(table.getRunOwnersCount());
    for (int index = 0; index < table.getInstancesCount(); index++) {
      if (index != ownerIndex && scheduler.drawBoolean(replicaProbability)) {
        replicas.addInstanceIndexes(index);
      }
    }
    table.addRunLengths(1).addRunOwners(ownerIndex + 1);
    if (replicas.getInstanceIndexesCount() > 0) {
      table.addReadReplicas(replicas);
    }
  }

  private void sendToCoordinators(Envelope.Builder envelope) {
    cluster.getCoordinatorAddresses().forEach(address -> operator.send(address, envelope));
  }
}
