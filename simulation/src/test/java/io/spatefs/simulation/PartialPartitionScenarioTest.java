package io.spatefs.simulation;

import static io.spatefs.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.runtime.SimulatedNetwork;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that only its callers cannot reach is bypassed, and no partition moves (L6). */
class PartialPartitionScenarioTest {
  private static final int PARTITION_COUNT = 64;
  private static final long FAULT_NANOS = 4 * SECOND;
  private static final Duration MAX_STALL = Duration.ofSeconds(1);

  private final Scenario scenario =
      new Scenario(ClusterOptions.createDefault(6, PARTITION_COUNT).withStoreNodes());

  enum Direction {
    REQUESTS,
    REPLIES,
    BOTH
  }

  enum ClientKind {
    DIRECT,
    LIGHT,
    CACHING
  }

  @ParameterizedTest(name = "{0}, namenodeCount={1}")
  @CsvSource({"REQUESTS,6", "REPLIES,6", "BOTH,1"})
  void storeNodeThatNamenodesCannotReachIsBypassed(Direction direction, int namenodeCount) {
    assertBypass(
        addClients(ClientKind.DIRECT),
        () ->
            partitionLinks(
                selectNamenodes(namenodeCount),
                scenario.cluster.getStoreNodes().subList(0, 1),
                direction));
  }

  @Test
  void namenodesThatReachOneStoreNodeEachUseItForAllShards() {
    List<SimulatedProcess> nodes = scenario.cluster.getStoreNodes();
    assertBypass(
        addClients(ClientKind.DIRECT),
        () -> {
          for (int index = 0; index < 6; index++) {
            partitionLinks(
                scenario.cluster.getNamenodes().subList(index, index + 1),
                List.of(nodes.get(index % 3), nodes.get((index + 1) % 3)),
                Direction.BOTH);
          }
        });
  }

  @ParameterizedTest(name = "relayIndex={0}")
  @ValueSource(ints = {1, 2})
  void relayThatLosesItsTargetIsReplaced(int relayIndex) {
    List<SimulatedProcess> nodes = scenario.cluster.getStoreNodes();
    assertBypass(
        addClients(ClientKind.DIRECT),
        () -> {
          partitionLinks(scenario.cluster.getNamenodes(), nodes.subList(0, 1), Direction.BOTH);
          scenario.scheduler.runFor(SECOND);
          partitionLinks(List.of(nodes.get(relayIndex)), nodes.subList(0, 1), Direction.BOTH);
        });
  }

  @ParameterizedTest(name = "{0}, {1}, clientCount={2}, namenodeCount={3}")
  @CsvSource({
    "DIRECT,BOTH,4,1",
    "DIRECT,REQUESTS,1,1",
    "DIRECT,REPLIES,4,3",
    "DIRECT,BOTH,1,5",
    "LIGHT,BOTH,24,1",
    "LIGHT,REPLIES,24,2",
    "CACHING,BOTH,4,1",
    "CACHING,REPLIES,4,1",
    "CACHING,BOTH,1,3"
  })
  void namenodeThatClientsCannotReachIsBypassed(
      ClientKind kind, Direction direction, int clientCount, int namenodeCount) {
    List<SimulatedClient> clients = addClients(kind);
    assertBypass(
        clients,
        () ->
            partitionLinks(
                clients.stream().limit(clientCount).map(SimulatedClient::getProcess).toList(),
                selectNamenodes(namenodeCount),
                direction));
  }

  @Test
  void burstLargerThanTheRetryBudgetBypassesItsOwner() {
    scenario.scheduler.runFor(10 * SECOND);
    Scenario.runSuccessfully(scenario.second, Requests.stat(SpatePath.ROOT));
    partitionLinks(
        List.of(scenario.second.getProcess()),
        List.of(scenario.getOwner(SpatePath.ROOT)),
        Direction.BOTH);
    List<ClientRequest.Builder> creates =
        IntStream.range(0, 300)
            .mapToObj(index -> Scenario.createFile(SpatePath.ROOT.resolve("f" + index)))
            .toList();

    Duration stall =
        scenario.measureDuration(
            () -> assertThat(scenario.runConcurrently(creates)).containsOnly(Status.OK));

    assertThat(stall).isLessThan(MAX_STALL);
  }

  /** The first is the root's owner, which uses the first store node. */
  private List<SimulatedProcess> selectNamenodes(int count) {
    return Stream.concat(
            Stream.of(scenario.getOwner(SpatePath.ROOT)), scenario.cluster.getNamenodes().stream())
        .distinct()
        .limit(count)
        .toList();
  }

  private List<SimulatedClient> addClients(ClientKind kind) {
    List<SimulatedClient> clients = new ArrayList<>();
    for (int index = 0; index < (kind == ClientKind.LIGHT ? 24 : 4); index++) {
      clients.add(
          kind == ClientKind.CACHING
              ? ScenarioMount.addMount(scenario).client()
              : scenario.cluster.addClient(Principal.SERVER, ClientMode.valueOf(kind.name())));
    }
    return clients;
  }

  private void partitionLinks(
      List<SimulatedProcess> callers, List<SimulatedProcess> servers, Direction direction) {
    SimulatedNetwork network = scenario.cluster.getNetwork();
    if (direction != Direction.REPLIES) {
      network.partitionLinks(callers::contains, servers::contains, FAULT_NANOS, true);
    }
    if (direction != Direction.REQUESTS) {
      network.partitionLinks(servers::contains, callers::contains, FAULT_NANOS, true);
    }
  }

  private void assertBypass(List<SimulatedClient> clients, Runnable startFault) {
    scenario.scheduler.runFor(10 * SECOND);
    SteadyLoad load = new SteadyLoad(scenario, clients);
    scenario.scheduler.runFor(SECOND);
    List<Long> expectedEpochs = scenario.listEpochs();

    startFault.run();
    scenario.scheduler.runFor(FAULT_NANOS + SECOND);
    load.stopWorkers();

    assertThat(load.takeLongestLatency()).isLessThan(MAX_STALL);
    assertThat(scenario.listEpochs()).isEqualTo(expectedEpochs);
  }
}
