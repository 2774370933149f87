package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that a recursive delete's visit cannot see, placed by withholding its messages (D2). */
class RecursiveDeleteRaceScenarioTest {
  private static final SpatePath TOP = SpatePath.parse("/top");

  /** Long enough for every message that is not withheld, and shorter than a call's timeout. */
  private static final long STEP_NANOS = Scheduler.SECOND / 25;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(6, 32));
  private final SimulatedClient superuser = scenario.second;
  private final List<Status> deleteStatuses = new ArrayList<>();
  private final List<Scenario.Intercepted> withheldInspections = new ArrayList<>();
  private final List<Scenario.Intercepted> withheldAnnouncementReplies = new ArrayList<>();
  private long withheldDirectoryId;
  private boolean withholdsAnnouncementReplies;
  private SpatePath delayed;

  @BeforeEach
  void createTree() {
    setMode(scenario.makeDirectory(TOP), 0777);
    runSuccessfully(superuser, Requests.setAttributes(TOP, update -> update.setOwner("alice")));
    delayed = makeForeignDirectory(TOP, 0777);
  }

  /** The directory's calls cross the network, where they can be withheld. */
  private SpatePath makeForeignDirectory(SpatePath parent, int mode) {
    SpatePath created = scenario.makeDirectoryOnOtherInstance(parent);
    SpatePath path =
        parent.resolve("id" + runSuccessfully(superuser, Requests.stat(created)).getId());
    runSuccessfully(superuser, Requests.rename(created, path, false));
    setMode(path, mode);
    return path;
  }

  private void setMode(SpatePath path, int mode) {
    runSuccessfully(superuser, Requests.setAttributes(path, update -> update.setMode(mode)));
  }

  private void startDelete() {
    scenario
        .cluster
        .addClient(new Principal("alice", List.of(), false, false), ClientMode.DIRECT)
        .startOperation(Requests.delete(TOP, true), reply -> deleteStatuses.add(reply.getStatus()));
  }

  /** Runs the delete until it has visited everything but {@code delayed}. */
  private void startDelayedDelete() {
    withheldDirectoryId = runSuccessfully(superuser, Requests.stat(delayed)).getId();
    scenario.cluster.getNetwork().setInterceptor(this::interceptMessage);
    startDelete();
    waitUntilVisitIsDelayed();
  }

  private boolean interceptMessage(SimulatedConnection sender, Envelope envelope) {
    Scenario.Intercepted message = new Scenario.Intercepted(sender, envelope);
    PartitionRequest request = envelope.getPeer().getRequest();
    if (request.hasInspectDirectory() && request.getDirectory().getId() == withheldDirectoryId) {
      return withheldInspections.add(message);
    }
    return withholdsAnnouncementReplies
        && envelope.getPeer().getReply().getWatchId() != 0
        && withheldAnnouncementReplies.add(message);
  }

  private void waitUntilVisitIsDelayed() {
    scenario.waitUntil(() -> !withheldInspections.isEmpty());
    scenario.scheduler.runFor(STEP_NANOS);
  }

  private static void deliverMessages(List<Scenario.Intercepted> messages) {
    messages.forEach(Scenario.Intercepted::deliverMessage);
    messages.clear();
  }

  private Status finishDelete() {
    scenario.cluster.getNetwork().setInterceptor((_, _) -> false);
    deliverMessages(withheldInspections);
    scenario.waitUntil(() -> !deleteStatuses.isEmpty());
    return deleteStatuses.getFirst();
  }

  @Test
  void noticesAnObstacleThatMovesBehindTheVisit() {
    SpatePath obstacle = makeForeignDirectory(delayed, 0700);
    runSuccessfully(superuser, createFile(obstacle.resolve("file")));
    startDelayedDelete();

    runSuccessfully(superuser, Requests.rename(obstacle, TOP.resolve("moved"), false));

    assertThat(finishDelete()).isEqualTo(Status.PERMISSION_DENIED);
  }

  @Test
  void noticesAModeChangeBehindTheVisit() {
    SpatePath obstacle = makeForeignDirectory(TOP, 0777);
    runSuccessfully(superuser, createFile(obstacle.resolve("file")));
    startDelayedDelete();

    setMode(obstacle, 0700);

    assertThat(finishDelete()).isEqualTo(Status.PERMISSION_DENIED);
  }

  @Test
  void keepsAnObstacleThatMovesBeforeEachProof() {
    SpatePath obstacle = makeForeignDirectory(TOP, 0700);
    runSuccessfully(superuser, createFile(obstacle.resolve("file")));
    startDelete();

    for (int index = 0; index < 2; index++) {
      Scenario.Intercepted proof =
          scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasProveObstacle());
      SpatePath destination = TOP.resolve("moved" + index);
      runSuccessfully(superuser, Requests.rename(obstacle, destination, false));
      obstacle = destination;
      proof.deliverMessage();
    }

    assertThat(finishDelete()).isEqualTo(Status.PERMISSION_DENIED);
  }

  @Test
  void repeatsAnAnnouncementWhoseRoundHasEnded() {
    SpatePath obstacle = makeForeignDirectory(TOP, 0700);
    startDelayedDelete();
    // It stays empty, but has to be visited again in the second round.
    setMode(delayed, 0700);
    withholdsAnnouncementReplies = true;
    Supplier<ClientReply> creation = scenario.startOperation(createFile(obstacle.resolve("file")));
    scenario.waitUntil(() -> !withheldAnnouncementReplies.isEmpty());
    withholdsAnnouncementReplies = false;
    deliverMessages(withheldInspections);
    waitUntilVisitIsDelayed();

    deliverMessages(withheldAnnouncementReplies);

    assertThat(creation.get().getStatus()).isEqualTo(Status.OK);
    assertThat(finishDelete()).isEqualTo(Status.PERMISSION_DENIED);
  }
}
