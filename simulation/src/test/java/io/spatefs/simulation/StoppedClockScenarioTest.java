package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.SimulatedNetwork;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L5: a woken namenode uses no stale entry, whichever other clocks have stopped with its own. */
class StoppedClockScenarioTest {
  private static final SpatePath TOP = SpatePath.parse("/a");
  private static final long PAUSE_MILLIS = 1_000;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
  private final SpatePath file =
      scenario.makeDirectoryOnOtherInstance(scenario.makeDirectory(TOP)).resolve("f");
  private final SimulatedProcess zombie = scenario.getOwner(file.getParent());

  @ParameterizedTest(name = "mutation={0}")
  @ValueSource(booleans = {false, true})
  void clientThatWasPausedWithTheZombieDoesNotReachADeletedTree(boolean mutation) {
    runSuccessfully(scenario.first, createFile(file));
    for (int index = 0; index < 3; index++) {
      scenario.scheduler.runFor(60 * MILLISECOND);
      runSuccessfully(scenario.first, Requests.stat(file));
    }
    scenario.first.getProcess().freeze(PAUSE_MILLIS * MILLISECOND, StoppedClocks.BOTH);
    pauseZombie();
    runSuccessfully(scenario.second, Requests.delete(TOP, true));

    var reply =
        scenario.startOperation(
            mutation ? createFile(file.getParent().resolve("g")) : Requests.stat(file));
    assertThat(reply.get().getStatus()).isEqualTo(Status.NOT_FOUND);
    checkCluster();
  }

  /** The coordinators pause around the zombie's expiry, while its step is on the network. */
  @ParameterizedTest(name = "coordinatorDelayMillis={0}")
  @ValueSource(ints = {184, 188, 192, 196, 200, 210})
  void wokenRenameDoesNotReviveADeletedFile(int coordinatorDelayMillis) {
    SpatePath destination = SpatePath.parse("/g");
    runSuccessfully(scenario.first, createFile(file));
    runSuccessfully(scenario.second, createFile(destination));
    var rename = scenario.startOperation(Requests.rename(file, destination, false));
    var prepare =
        scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasTransactionId());
    pauseZombie();
    schedulePause(List.of(scenario.first.getProcess(), scenario.second.getProcess()), 5, 630);
    schedulePause(scenario.cluster.getCoordinators(), coordinatorDelayMillis, 620);
    runSuccessfully(scenario.second, Requests.delete(TOP, true));
    runSuccessfully(scenario.second, Requests.delete(destination, false));
    prepare.deliverMessage();

    assertThat(rename.get().getStatus()).isIn(Status.NOT_FOUND, Status.ALREADY_EXISTS);
    assertThat(scenario.getStatStatus(destination)).isEqualTo(Status.NOT_FOUND);
    checkCluster();
  }

  /** The zombie gets no invalidation, and no grant for 50 ms after its pause. */
  private void pauseZombie() {
    zombie.freeze(PAUSE_MILLIS * MILLISECOND, StoppedClocks.BOTH);
    SimulatedNetwork network = scenario.cluster.getNetwork();
    network.partitionLinks(
        scenario.cluster.getCoordinators()::contains,
        zombie::equals,
        (PAUSE_MILLIS + 50) * MILLISECOND,
        false);
    network.setInterceptor(
        (sender, envelope) ->
            envelope.getCoordinator().hasTable()
                || envelope.getCoordinator().hasTableDelta()
                || (sender.getPeer().getProcess() == zombie
                    && envelope.hasPeer()
                    && !envelope.getPeer().hasReply()));
  }

  private void schedulePause(List<SimulatedProcess> processes, long startMillis, long endMillis) {
    long durationNanos = (endMillis - startMillis) * MILLISECOND;
    scenario.scheduler.schedule(
        startMillis * MILLISECOND,
        () -> processes.forEach(process -> process.freeze(durationNanos, StoppedClocks.BOTH)));
  }

  private void checkCluster() {
    scenario.cluster.getNetwork().setInterceptor((_, _) -> false);
    ClusterChecker.checkCluster(scenario.cluster);
  }
}
