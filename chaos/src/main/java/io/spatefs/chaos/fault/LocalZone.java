package io.spatefs.chaos.fault;

import io.spatefs.platform.local.LocalCluster;
import io.spatefs.platform.local.Processes;
import io.spatefs.platform.local.Role;
import io.spatefs.platform.local.RoleProcess;
import io.spatefs.protocol.config.Zones;
import io.spatefs.protocol.wire.InstanceSignal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The processes of one zone of a local cluster, which lose power together. */
public final class LocalZone {
  private final LocalCluster cluster;
  private final List<RoleProcess> roles = new ArrayList<>();
  private final List<RoleProcess> invokers = new ArrayList<>();
  private final int index;
  private final String name;
  private final boolean hasOwnInvokers;
  private final List<ProcessHandle> stopped = new ArrayList<>();

  /**
   * Selects a random zone. A cluster without zones counts as three, each with a third of the store
   * nodes, coordinators and namenodes, and keeps its invoker.
   */
  public LocalZone(LocalCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    Zones zones = Zones.fromSettings(cluster.loadSettings());
    List<String> names = zones.zonesByLocation().values().stream().distinct().sorted().toList();
    index = random.nextInt(names.isEmpty() ? Zones.MIN_COUNT : names.size());
    name = names.isEmpty() ? Integer.toString(index) : names.get(index);
    for (Role role : Role.SERVERS) {
      List<RoleProcess> processes = cluster.listProcesses(role);
      if (!names.isEmpty()) {
        processes =
            processes.stream()
                .filter(process -> zones.findZone(process.getAddress()).equals(name))
                .toList();
      } else {
        processes = role == Role.INVOKER ? List.of() : selectThird(processes);
      }
      roles.addAll(processes);
      if (role == Role.INVOKER) {
        invokers.addAll(processes);
      }
    }
    hasOwnInvokers = !names.isEmpty();
  }

  private <T> List<T> selectThird(List<T> elements) {
    return IntStream.range(0, elements.size())
        .filter(elementIndex -> elementIndex % Zones.MIN_COUNT == index)
        .mapToObj(elements::get)
        .toList();
  }

  public String getName() {
    return name;
  }

  /**
   * Stops every process by one signal, and returns their number. As in a power loss, and unlike
   * after a kill, no connection closes and no exit is reported.
   */
  public int cutPower() throws IOException {
    stopped.addAll(hasOwnInvokers ? listNamenodes() : selectThird(cluster.findNamenodes()));
    for (RoleProcess role : roles) {
      role.findProcess().ifPresent(stopped::add);
    }
    Processes.sendSignal(stopped, InstanceSignal.STOP);
    return stopped.size();
  }

  private List<ProcessHandle> listNamenodes() throws IOException {
    List<ProcessHandle> namenodes = new ArrayList<>();
    for (RoleProcess invoker : invokers) {
      namenodes.addAll(LocalCluster.findNamenodes(invoker));
    }
    return namenodes;
  }

  /** Kills the stopped processes, which thus never run again, and starts the roles anew. */
  public void restorePower() throws IOException {
    if (!stopped.isEmpty()) {
      stopped.addAll(listNamenodes());
      Processes.killAll(stopped);
      stopped.clear();
    }
    for (RoleProcess role : roles) {
      role.start();
    }
  }
}
