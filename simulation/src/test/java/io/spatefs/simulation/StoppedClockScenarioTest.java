package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static io.spatefs.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.Scenario.Intercepted;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import io.spatefs.store.InMemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A namenode wakes from a pause that no clock reveals, and commits nothing stale (L10, L11). */
class StoppedClockScenarioTest {
  private static final long PAUSE_NANOS = 10 * SECOND;
  private static final SpatePath TOP = SpatePath.parse("/top");

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(8, 16));

  @ParameterizedTest(name = "renamed={0} coordinatorsRestarted={1}")
  @CsvSource({"false,false", "true,false", "false,true"})
  void createsNothingBelowDeletedAncestor(boolean renamed, boolean coordinatorsRestarted) {
    SpatePath directory = makeDirectoryWithoutShardStart();
    runSuccessfully(scenario.first, createFile(directory.resolve("earlier")));
    runSuccessfully(scenario.first, Requests.stat(directory.resolve("earlier")));
    SimulatedProcess zombie = scenario.getOwner(directory);
    SimulatedProcess client = scenario.first.getProcess();
    // Delays the takeover of the zombie's partitions, and so the reclamation.
    scenario
        .cluster
        .getStore()
        .startOutage(findPartitions(directory), caller -> caller != zombie, PAUSE_NANOS + SECOND);
    scenario
        .cluster
        .getNetwork()
        .partitionLinks(sender -> sender != zombie, client::equals, PAUSE_NANOS + SECOND, false);
    long wakeNanos = pauseNamenode(zombie);
    client.freeze(PAUSE_NANOS, StoppedClocks.BOTH);
    if (coordinatorsRestarted) {
      scenario.cluster.getCoordinators().forEach(SimulatedProcess::crash);
      scenario.scheduler.runFor(PAUSE_NANOS / 2);
    }

    SpatePath moved = SpatePath.parse("/moved");
    if (renamed) {
      runSuccessfully(scenario.second, Requests.rename(TOP, moved, false));
    }
    runSuccessfully(scenario.second, Requests.delete(renamed ? moved : TOP, true));
    assertThat(scenario.scheduler.getNanos()).isLessThan(wakeNanos);
    scenario.scheduler.runFor(wakeNanos - scenario.scheduler.getNanos());

    assertThat(scenario.first.runOperation(createFile(directory.resolve("f"))).getStatus())
        .isEqualTo(Status.NOT_FOUND);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @ParameterizedTest(name = "broadcastLost={0}")
  @ValueSource(booleans = {false, true})
  void replacedOwnerSharesNothing(boolean broadcastLost) {
    SpatePath directory = scenario.makeDirectoryOnOtherInstance(scenario.makeDirectory(TOP));
    SimulatedProcess sharer = scenario.getOwner(directory);
    List<Intercepted> fetches = new ArrayList<>();
    List<Status> zombieReplies = new ArrayList<>();
    SimulatedProcess zombie = scenario.getOwner(SpatePath.ROOT);
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) -> {
              if (sender.getProcess() == sharer
                  && envelope.getPeer().getRequest().getFetch().hasEntry()
                  && envelope.getPeer().getRequest().getPartition()
                      == scenario.getPartition(SpatePath.ROOT)) {
                fetches.add(new Intercepted(sender, envelope));
              }
              if (sender.getProcess() == zombie && envelope.getPeer().hasReply()) {
                zombieReplies.add(envelope.getPeer().getReply().getStatus());
              }
              return broadcastLost
                  && sender.getPeer().getProcess() == sharer
                  && (envelope.getPeer().hasInvalidation()
                      || envelope.getPeer().hasGroupInvalidation());
            });
    ClientRequest.Builder stat = Requests.stat(directory.resolve("f"));
    runSuccessfully(scenario.first, Requests.setAttributes(TOP, update -> update.setMode(0777)));
    scenario.first.runOperation(stat.clone());
    Intercepted beforePause = fetches.getLast();
    long wakeNanos = pauseNamenode(zombie);
    runSuccessfully(scenario.second, Requests.setAttributes(TOP, update -> update.setMode(0755)));
    scenario.second.runOperation(stat.clone());
    assertThat(fetches.getLast()).isNotEqualTo(beforePause);
    scenario.scheduler.runFor(wakeNanos - scenario.scheduler.getNanos());
    zombieReplies.clear();

    // What a stale routing table and stopped coordinator clocks make of the later fetch.
    Envelope misrouted =
        beforePause.envelope().toBuilder().setPeer(fetches.getLast().envelope().getPeer()).build();
    new Intercepted(beforePause.sender(), misrouted).deliverMessage();
    scenario.scheduler.runFor(SECOND / 2);

    assertThat(zombieReplies).isEqualTo(broadcastLost ? List.of() : List.of(Status.UNAVAILABLE));
  }

  /** A fence may have preceded the claim, and only a renewal delivers the drops. */
  @Test
  void commitsNothingBetweenClaimAndNextRenewal() {
    Scheduler scheduler = new Scheduler(1, null);
    var cluster = new SimulatedCluster(scheduler, ClusterOptions.createDefault(1, 1));
    long claimNanos = 3 * SECOND;
    cluster.getStore().startOutage(_ -> true, _ -> true, claimNanos);
    scheduler.runFor(claimNanos - 200 * MILLISECOND);
    cluster.addClient(Principal.SERVER, ClientMode.DIRECT).startOperation(createFile(TOP), _ -> {});
    scheduler.runFor(190 * MILLISECOND);
    cluster
        .getNetwork()
        .partitionLinks(cluster.getCoordinators()::contains, _ -> true, 150 * MILLISECOND, false);
    InMemoryStore store = cluster.getStore().getContents();

    scheduler.runFor(140 * MILLISECOND);
    assertThat(store.getState(0).getEpoch()).isOne();
    assertThat(store.getState(0).getSequence()).isZero();
    scheduler.runFor(50 * MILLISECOND);
    assertThat(store.getState(0).getSequence()).isPositive();
  }

  /** Returns when {@code zombie} wakes. Servers reach it only a second later. */
  private long pauseNamenode(SimulatedProcess zombie) {
    scenario
        .cluster
        .getNetwork()
        .partitionLinks(
            sender -> sender != scenario.first.getProcess(),
            zombie::equals,
            PAUSE_NANOS + SECOND,
            true);
    zombie.freeze(PAUSE_NANOS, StoppedClocks.BOTH);
    return scenario.scheduler.getNanos() + PAUSE_NANOS;
  }

  /** An outage of the partitions of its owner then delays no fence. */
  private SpatePath makeDirectoryWithoutShardStart() {
    scenario.makeDirectory(TOP);
    List<Integer> shardStarts =
        scenario.cluster.getStore().attachProcess(scenario.first.getProcess()).listShardStarts();
    return scenario.makeDirectory(
        IntStream.range(0, 1_000)
            .mapToObj(index -> TOP.resolve("d" + index))
            .filter(path -> shardStarts.stream().noneMatch(findPartitions(path)::test))
            .filter(
                path ->
                    scenario.getOwner(path) != scenario.getOwner(TOP)
                        && scenario.getOwner(path) != scenario.getOwner(SpatePath.ROOT))
            .findFirst()
            .orElseThrow());
  }

  /** Returns the partitions that the owner of {@code directory} has now. */
  private IntPredicate findPartitions(SpatePath directory) {
    InMemoryStore store = scenario.cluster.getStore().getContents();
    var owner = store.getState(scenario.getPartition(directory)).getOwner();
    return IntStream.range(0, scenario.cluster.getPartitionCount())
            .filter(partition -> store.getState(partition).getOwner().equals(owner))
            .boxed()
            .toList()
        ::contains;
  }
}
