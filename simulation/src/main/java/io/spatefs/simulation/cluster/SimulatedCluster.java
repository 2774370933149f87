package io.spatefs.simulation.cluster;

import io.spatefs.chaos.history.Operation;
import io.spatefs.client.core.ClientMode;
import io.spatefs.coordinator.Coordinator;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.simulation.runtime.LinkFaults;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedNetwork;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedStore;
import io.spatefs.store.server.StoreServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Production coordinators, namenodes and clients on a simulated network and store. */
public final class SimulatedCluster {
  /** Signs the handles of all simulated namenodes. No behavior depends on its random value. */
  public static final ClusterSecret SECRET = ClusterSecret.generate();

  private final Scheduler scheduler;
  private final ClusterOptions options;
  private final SimulatedNetwork network;
  private final SimulatedStore store;
  private final SimulatedPlatform platform;
  private final Map<Integer, SimulatedProcess> coordinators = new TreeMap<>();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<SimulatedProcess> storeNodes = new ArrayList<>();
  private final List<Operation> history = new ArrayList<>();
  private final Map<String, Attributes> initialEntries = new HashMap<>();
  private Consumer<SimulatedProcess> processListener = _ -> {};
  private int clientCount;

  /** Starts the coordinators, which start the namenodes. */
  public SimulatedCluster(Scheduler scheduler, ClusterOptions options) {
    this.scheduler = scheduler;
    this.options = options;
    network = new SimulatedNetwork(scheduler, LinkFaults.createReliable(options.latencyNanos()));
    store = new SimulatedStore(scheduler, LinkFaults.createReliable(options.storeLatencyNanos()));
    platform = new SimulatedPlatform(this);
    if (options.settings().isSet(Setting.STORE_ADDRESSES)) {
      options.settings().getAddresses(Setting.STORE_ADDRESSES).forEach(this::startStoreNode);
    }
    for (int index = 0; index < getCoordinatorAddresses().size(); index++) {
      startCoordinator(index);
    }
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public ClusterOptions getOptions() {
    return options;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedStore getStore() {
    return store;
  }

  public SimulatedPlatform getPlatform() {
    return platform;
  }

  public int getPartitionCount() {
    return options.getNamenodeOptions().partitionCount();
  }

  public List<String> getCoordinatorAddresses() {
    return options.settings().getAddresses(Setting.COORDINATOR_ADDRESSES);
  }

  /** Returns the last process of each coordinator. One that has crashed restarts by itself. */
  public List<SimulatedProcess> getCoordinators() {
    return List.copyOf(coordinators.values());
  }

  /** Returns an empty list unless the cluster has {@link ClusterOptions#withStoreNodes}. */
  public List<SimulatedProcess> getStoreNodes() {
    return List.copyOf(storeNodes);
  }

  public List<SimulatedProcess> getNamenodes() {
    return platform.getInstances().stream().map(SimulatedPlatform.Instance::process).toList();
  }

  /** Returns every process that has not exited, clients included. */
  public List<SimulatedProcess> getProcesses() {
    return List.copyOf(processes);
  }

  /** Returns the operations of all clients. Those that have not ended have no reply. */
  public List<Operation> getHistory() {
    return history;
  }

  /** Returns the modifiable map, by path, of entries that were stored before the history began. */
  public Map<String, Attributes> getInitialEntries() {
    return initialEntries;
  }

  public SimulatedClient addClient(Principal principal, ClientMode mode) {
    int index = clientCount++;
    return new SimulatedClient(this, index, createProcess("client" + index, principal), mode);
  }

  /** {@code listener} receives each later process before that runs. */
  public void setProcessListener(Consumer<SimulatedProcess> listener) {
    processListener = listener;
  }

  /** Creates a process with clocks of a random skew and drift. */
  public SimulatedProcess createProcess(String name, Principal principal) {
    RandomGenerator random = scheduler.getRandom();
    double clockRate = 1 + options.maxDrift() * random.nextInt(-1, 2);
    var process =
        new SimulatedProcess(scheduler, name, principal, options.iterationNanos(), clockRate);
    process.stepWallClock(random.nextLong(-options.maxSkewMicros(), options.maxSkewMicros() + 1));
    processListener.accept(process);
    processes.add(process);
    process.addCrashListener(() -> processes.remove(process));
    return process;
  }

  private void startStoreNode(String address) {
    SimulatedProcess process = createProcess(address, Principal.SERVER);
    storeNodes.add(process);
    Network attached = network.attachProcess(process);
    var backend = new SimulatedStoreNode(store.attachProcess(process), options.settings(), address);
    attached.listen(address, new StoreServer(process, attached, backend));
  }

  private void startCoordinator(int index) {
    SimulatedProcess process = createProcess("coordinator" + index, Principal.SERVER);
    coordinators.put(index, process);
    Network attached = network.attachProcess(process);
    process.execute(
        () -> new Coordinator(process, attached, options.settings(), index, platform).start());
    process.addCrashListener(
        () ->
            scheduler.schedule(
                scheduler.drawNanos(Scheduler.MILLISECOND / 100, Scheduler.SECOND),
                () -> startCoordinator(index)));
  }
}
