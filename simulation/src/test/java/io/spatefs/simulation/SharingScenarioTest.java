package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Durations here are simulated, with a round trip of about 2 ms. */
class SharingScenarioTest {
  private static final SpatePath TOP = SpatePath.parse("/a");
  private static final SpatePath MOVED = SpatePath.parse("/moved");

  @Test
  void firstReadInANewDeepDirectoryFetchesItsAncestorsInParallel() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(16, 256));
    SpatePath leaf = makeDeepDirectory(scenario, TOP);
    List<Long> fetchNanos = new ArrayList<>();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (_, envelope) -> {
              if (isPrefetch(envelope)) {
                fetchNanos.add(scenario.scheduler.getNanos());
              }
              return false;
            });

    runSuccessfully(scenario.first, Requests.list(leaf, 1));

    assertThat(fetchNanos).hasSizeGreaterThanOrEqualTo(8);
    assertThat(fetchNanos.getLast() - fetchNanos.getFirst()).isLessThan(Scheduler.MILLISECOND);
  }

  @Test
  void invalidationVoidsAPrefetchWhoseReplyItOvertakes() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(16, 256));
    SpatePath parent = scenario.makeDirectoryOnOtherInstance(scenario.makeDirectory(TOP));
    SpatePath leaf = scenario.makeDirectoryOnOtherInstance(parent);
    long parentId = runSuccessfully(scenario.second, Requests.stat(parent)).getId();
    Supplier<ClientReply> listing = scenario.startOperation(Requests.list(leaf, 1));
    Scenario.Intercepted reply =
        scenario.interceptNext(
            envelope -> envelope.getPeer().getReply().getDirectoryId() == parentId);

    runSuccessfully(scenario.second, Requests.rename(leaf, MOVED, false));
    reply.deliverMessage();

    assertThat(listing.get().getStatus()).isEqualTo(Status.NOT_FOUND);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void invalidationOfManySharersGoesThroughRelaysAndSurvivesAFrozenOne() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(80, 512));
    scenario.makeDirectory(TOP);
    List<SpatePath> directories = scenario.makeDirectories(TOP, "d", 300);
    assertThat(listEach(scenario, directories)).containsOnly(Status.OK);
    SimulatedProcess owner = scenario.getOwner(SpatePath.ROOT);
    Set<SimulatedProcess> recipients = new LinkedHashSet<>();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) -> {
              PeerMessage message = envelope.getPeer();
              if (sender.getProcess().equals(owner)
                  && (message.hasInvalidation() || message.hasGroupInvalidation())) {
                recipients.add(sender.getPeer().getProcess());
              }
              return false;
            });

    runSuccessfully(scenario.second, Requests.setAttributes(TOP, update -> update.setMode(0750)));
    assertThat(recipients).hasSize(8);

    assertThat(listEach(scenario, directories)).containsOnly(Status.OK);
    recipients.iterator().next().freeze(Scheduler.SECOND, StoppedClocks.NONE);
    assertThat(
            scenario.measureDuration(
                () -> runSuccessfully(scenario.second, Requests.rename(TOP, MOVED, false))))
        .isLessThanOrEqualTo(Duration.ofMillis(350));
    assertThat(listEach(scenario, directories)).containsOnly(Status.NOT_FOUND);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void lostSharerIsRevokedOnceAndInvalidatedAgainAfterItReturns() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 64));
    List<SpatePath> directories = scenario.makeDirectories(SpatePath.ROOT, "s", 120);
    assertThat(listEach(scenario, directories)).containsOnly(Status.OK);
    scenario
        .getOwner(scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT))
        .freeze(900 * Scheduler.MILLISECOND, StoppedClocks.NONE);
    scenario.scheduler.runFor(400 * Scheduler.MILLISECOND);
    List<Envelope> revocations = new ArrayList<>();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (_, envelope) -> {
              if (envelope.getCoordinator().hasRevokeRequest()) {
                revocations.add(envelope);
              }
              return false;
            });

    directories
        .subList(0, 60)
        .forEach(
            path ->
                runSuccessfully(
                    scenario.second, Requests.setAttributes(path, update -> update.setMode(0750))));

    // A third of these writes have the lost sharer, and one query is six requests.
    assertThat(revocations).hasSizeBetween(1, 24);
    scenario.scheduler.runFor(10 * Scheduler.SECOND);
    assertThat(listEach(scenario, directories)).containsOnly(Status.OK);
    directories.forEach(path -> runSuccessfully(scenario.second, Requests.delete(path, false)));
    assertThat(listEach(scenario, directories)).containsOnly(Status.NOT_FOUND);
  }

  @Test
  void notFoundNamesTheFirstMissingAncestor() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(2, 16));
    SpatePath path = scenario.makeDirectory(TOP).resolve("b/c/d/e");

    assertThat(scenario.first.runOperation(Requests.mkdir(path, 0755)).getMissingDepth())
        .isEqualTo(2);
  }

  private static boolean isPrefetch(Envelope envelope) {
    PartitionRequest request = envelope.getPeer().getRequest();
    return request.hasShareEntryWith() && !request.hasDirectory();
  }

  private static SpatePath makeDeepDirectory(Scenario scenario, SpatePath top) {
    SpatePath path = scenario.makeDirectory(top);
    while (path.getDepth() < 14) {
      path = scenario.makeDirectory(path.resolve("d"));
    }
    return path;
  }

  private static List<Status> listEach(Scenario scenario, List<SpatePath> directories) {
    return scenario.runConcurrently(
        directories.stream().map(path -> Requests.list(path, 1)).toList());
  }
}
