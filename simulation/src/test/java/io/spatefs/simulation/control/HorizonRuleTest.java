package io.spatefs.simulation.control;

import static io.spatefs.simulation.control.ScriptedCoordinator.START_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ReadVerifier;
import io.spatefs.client.core.ReadVerifier.Verification;
import io.spatefs.namenode.lease.CoordinatorLease;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.protocol.Horizons;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.GroupInvalidation;
import io.spatefs.protocol.wire.Horizon;
import io.spatefs.protocol.wire.Invalidation;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import io.spatefs.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of L5 for instances and clients, one by one. No clock reveals a drop here. */
class HorizonRuleTest {
  private final ControlPlane plane = new ControlPlane(1, ControlPlane.createSettings(1));
  private final List<ScriptedCoordinator> coordinators =
      IntStream.range(0, 3).mapToObj(index -> new ScriptedCoordinator(plane, index)).toList();
  private final Settings settings =
      Settings.DEFAULTS.with(Setting.COORDINATOR_ADDRESSES, "scripted0:1,scripted1:1,scripted2:1");
  private final GatedHolder instance = startInstance("instance:1");
  private final Lease lease = instance.holder.lease;
  private final RawSender sender = new RawSender(plane, instance);

  @BeforeEach
  void openConnections() {
    plane.runForMillis(100);
    sender.sendRequest();
    plane.runForMillis(100);
    instance.consumedCount = 0;
  }

  @Test
  void coveredMessagesNeedNoCoordinator() {
    setSilent(0, 1, 2);

    sender.send(createPeerMessage().setHorizon(readHorizon(0, 1, 2)));
    sender.send(createRead().setHorizon(readHorizon(1, 2)));

    plane.assertWithinMillis(3, () -> instance.consumedCount == 2);
  }

  @ParameterizedTest(name = "fromPeer={0}")
  @ValueSource(booleans = {false, true})
  void messageWaitsForTheDropBehindAnyOfItsCounters(boolean fromPeer) {
    setSilent(0, 1, 2);
    coordinators.get(2).queueDrop(7);
    instance.messageListener = _ -> assertThat(instance.holder.droppedPartitions).contains(7);

    assertHeld((fromPeer ? createPeerMessage() : createRead()).setHorizon(readHorizon(0, 1, 2)));
    coordinators.get(1).grantsRenewals = true;
    coordinators.get(2).grantsRenewals = true;
    plane.assertWithinMillis(60, () -> instance.consumedCount == 1);
  }

  @Test
  void horizonNeedsAMajorityOfCounters() {
    assertThat(lease.coversHorizon(readHorizon(0, 1))).isTrue();
    assertThat(lease.coversHorizon(readHorizon(0))).isFalse();
    assertThat(lease.coversHorizon(Horizon.getDefaultInstance())).isFalse();
  }

  @Test
  void lowerCounterOfARestartedCoordinatorIsNotCovered() {
    coordinators.getFirst().counter /= 2;
    assertThat(lease.coversHorizon(readHorizon(0, 1))).isFalse();
  }

  @Test
  void expiredLeaseCoversNothing() {
    setSilent(0, 1, 2);
    plane.runForMillis(300);
    assertThat(lease.coversHorizon(readHorizon(0, 1, 2))).isFalse();
  }

  @Test
  void mutationWaitsDespiteACoveredHorizon() {
    setSilent(0, 1, 2);
    assertHeld(
        Envelope.newBuilder()
            .setClientRequest(Requests.delete(SpatePath.parse("/f"), false))
            .setHorizon(readHorizon(0, 1)));
  }

  @Test
  void queryConfirmsWithoutARenewalAndExchangesTheTime() {
    coordinators.forEach(coordinator -> coordinator.grantsRenewals = false);
    plane.runForMillis(5);
    long ownMicros = lease.getFleetTimeMicros();
    long laterMicros = START_MICROS + Horizons.MAX_LAG_MICROS;
    assertThat(ownMicros).isLessThan(laterMicros - 10_000);
    coordinators.subList(1, 3).forEach(coordinator -> coordinator.fleetTimeMicros = laterMicros);

    long sequence = lease.requestConfirmation();

    plane.assertWithinMillis(4, () -> lease.isConfirmed(sequence));
    assertThat(lease.getFleetTimeMicros()).isGreaterThanOrEqualTo(laterMicros);
    assertThat(lease.findHorizon().getFleetTimeMicros()).isEqualTo(laterMicros);
    assertThat(coordinators)
        .filteredOn(
            coordinator ->
                coordinator.queries.getLast().getHorizonQuery().getFleetTimeMicros() >= ownMicros)
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void queryThatShowsADropConfirmsNothing() {
    coordinators.forEach(coordinator -> coordinator.grantsRenewals = false);
    coordinators.subList(0, 2).forEach(coordinator -> coordinator.queueDrop(7));
    assertHeld(createRead());
  }

  /** Only a grant sets the clock by which tokens expire. */
  @Test
  void queryThatShowsAPauseConfirmsNothing() {
    coordinators.forEach(coordinator -> coordinator.grantsRenewals = false);
    coordinators.forEach(coordinator -> coordinator.fleetTimeMicros += 1_000_000);
    assertHeld(createRead());
  }

  /** The horizons do not reveal a pause of up to 300 ms, during which that token could expire. */
  @Test
  void readWhoseTokenIsAboutToExpireWaitsForAConfirmation() {
    setSilent(0, 1, 2);
    sender.process.expireTokenAfter(Duration.ofMillis(310));
    sender.send(createRead().setHorizon(readHorizon(1, 2)));
    plane.assertWithinMillis(3, () -> instance.consumedCount == 1);

    instance.consumedCount = 0;
    sender.process.expireTokenAfter(Duration.ofMillis(300));
    assertHeld(createRead().setHorizon(readHorizon(1, 2)));
  }

  /** The token may have expired during the pause, and only a grant would correct the clock. */
  @Test
  @ExpectedFailure("with both clocks stopped, a replayed horizon equals that of a delayed read")
  void readThatReplaysAHorizonFromBeforeAPauseWaitsForAConfirmation() {
    Horizon replayed = readHorizon(0, 1, 2);
    setSilent(0, 1, 2);
    instance.holder.process.freeze(Duration.ofSeconds(10).toNanos(), StoppedClocks.BOTH);
    plane.runForMillis(10_000);
    assertHeld(createRead().setHorizon(replayed));
  }

  @Test
  void singleGrantAfterAPauseCoversNoLaterTime() {
    setSilent(1, 2);
    plane.runForMillis(5);
    coordinators.getFirst().fleetTimeMicros += 1_000_000;
    plane.runForMillis(60);

    assertThat(lease.getFleetTimeMicros()).isGreaterThan(START_MICROS + 900_000);
    assertThat(lease.coversHorizon(readHorizon(0, 1))).isFalse();
  }

  @Test
  void answerOfOneCoordinatorConfirmsNothing() {
    setSilent(1, 2);
    assertHeld(createRead());
  }

  @Test
  void answersToAnEarlierRoundConfirmNothing() {
    setSilent(0, 1, 2);
    long earlier = lease.requestConfirmation();
    plane.runForMillis(2);
    List<Runnable> answers = new ArrayList<>();
    coordinators.forEach(coordinator -> answers.addAll(coordinator.withheldAnswers));
    long later = lease.requestConfirmation();
    plane.runForMillis(2);

    answers.forEach(Runnable::run);
    plane.runForMillis(10);

    assertThat(lease.isConfirmed(earlier)).isTrue();
    assertThat(lease.isConfirmed(later)).isFalse();
  }

  @Test
  void coveredPeerMessagePassesOnItsTime() {
    setSilent(0, 1, 2);
    long laterMicros = START_MICROS + Horizons.MAX_LAG_MICROS;
    assertThat(lease.getFleetTimeMicros()).isLessThan(laterMicros - 10_000);
    Horizon horizon = readHorizon(0, 1).toBuilder().setFleetTimeMicros(laterMicros).build();

    sender.send(createRead().setHorizon(horizon));
    plane.assertWithinMillis(3, () -> instance.consumedCount == 1);
    assertThat(lease.getFleetTimeMicros()).as("after a client's").isLessThan(laterMicros);
    sender.send(createPeerMessage().setHorizon(horizon));
    plane.assertWithinMillis(3, () -> instance.consumedCount == 2);

    assertThat(lease.getFleetTimeMicros()).isGreaterThanOrEqualTo(laterMicros);
  }

  @Test
  void coveredPeerMessageDoesNotOvertakeAHeldOne() {
    List<Boolean> horizonFlags = new ArrayList<>();
    instance.messageListener = envelope -> horizonFlags.add(envelope.hasHorizon());
    sender.send(createPeerMessage());
    sender.send(createPeerMessage().setHorizon(readHorizon(0, 1)));
    plane.runForMillis(10);

    assertThat(horizonFlags).containsExactly(false, true);
  }

  /** The restart may have lost a drop, which only one of the other two has. */
  @Test
  void counterOfARestartedCoordinatorCountsOnlyAfterEnrollment() {
    setSilent(2);
    coordinators.getFirst().restart();
    plane.runForMillis(110);

    assertThat(lease.isValid()).isTrue();
    assertThat(lease.coversHorizon(readHorizon(0, 1))).isFalse();
    coordinators.get(2).grantsRenewals = true;
    plane.assertWithinMillis(110, () -> lease.coversHorizon(readHorizon(0, 1)));
  }

  @Test
  void silentCoordinatorsCounterStopsCoveringARenewalBeforeItIsOmitted() {
    setSilent(0);
    plane.assertWithinMillis(350, () -> !lease.coversHorizon(readHorizon(0, 1)));
    long sequence = lease.requestRenewal();

    plane.assertWithinMillis(60, () -> lease.findHorizon().getCounters(0) == 0);
    assertThat(lease.isConfirmed(sequence)).isTrue();
    assertThat(lease.coversHorizon(readHorizon(1, 2))).isTrue();
  }

  @Test
  void dropInOneGrantWithholdsTheHorizon() {
    setSilent(1, 2);
    coordinators.getFirst().queueDrop(7);
    plane.assertWithinMillis(60, () -> instance.holder.droppedPartitions.contains(7));

    assertWithheldUntilRenewal();
  }

  @ParameterizedTest(name = "relayed={0}")
  @ValueSource(booleans = {false, true})
  void takeoverBroadcastThatIsNotCoveredWithholdsTheHorizon(boolean relayed) {
    setSilent(0, 1, 2);
    Invalidation invalidation = Invalidation.newBuilder().addWholePartitions(7).build();
    PeerMessage.Builder broadcast =
        relayed
            ? PeerMessage.newBuilder()
                .setGroupInvalidation(GroupInvalidation.newBuilder().setInvalidation(invalidation))
            : PeerMessage.newBuilder().setInvalidation(invalidation);
    coordinators.forEach(coordinator -> coordinator.counter++);

    sender.send(Envelope.newBuilder().setPeer(broadcast).setHorizon(readHorizon(0, 1)));
    plane.assertWithinMillis(3, () -> instance.consumedCount == 1);

    assertWithheldUntilRenewal();
  }

  @Test
  void newGenerationWithholdsItsFirstHorizon() {
    Lease started = startInstance("started:1").holder.lease;
    plane.assertWithinMillis(100, started::isValid);

    assertThat(started.findHorizon()).isNull();
    plane.assertWithinMillis(10, () -> started.findHorizon() != null);
  }

  @Test
  void readIsVerifiedOnlyByAQueryThatIsSentAfterItsStart() {
    Client client = new Client(0);
    client.startRead();
    plane.runForMillis(20);
    Verification earlier = client.startRead();
    plane.runForMillis(20);
    coordinators.forEach(coordinator -> coordinator.answersQueries = false);
    Verification inFlight = client.startRead();
    plane.scheduler.runFor(1_900_000);
    coordinators.forEach(coordinator -> coordinator.answersQueries = true);
    coordinators.subList(0, 2).forEach(coordinator -> coordinator.queueDrop(7));

    coordinators.forEach(coordinator -> coordinator.withheldAnswers.forEach(Runnable::run));
    Verification later = client.startRead();
    plane.runForMillis(20);

    assertThat(List.of(earlier, inFlight, later)).noneMatch(Verification::isPending);
    assertThat(earlier.hasFailed()).isFalse();
    assertThat(later.hasFailed()).isTrue();
  }

  @Test
  void clientWithoutCoordinatorsFailsItsVerificationsAndStopsAsking() {
    Client client = new Client(0);
    client.startRead();
    plane.runForMillis(20);
    setSilent(0, 1, 2);

    Verification verification = client.startRead();

    plane.assertWithinMillis(300, verification::hasFailed);
    assertThat(client.startRead()).isNull();
  }

  @Test
  void onlyABusyClientAsks() {
    Client client = new Client(500);
    coordinators.forEach(coordinator -> coordinator.queries.clear());
    for (int index = 0; index < 100; index++) {
      assertThat(client.startRead()).isNull();
      plane.runForMillis(4);
    }
    assertThat(coordinators).allMatch(coordinator -> coordinator.queries.isEmpty());

    for (int index = 0; index < 100; index++) {
      client.startRead();
      plane.runForMillis(1);
    }
    assertThat(client.startRead()).isNotNull();
  }

  private final class Client {
    private final SimulatedProcess process = plane.createProcess("reader");
    private final ReadVerifier verifier;

    Client(int busyRate) {
      verifier =
          new ReadVerifier(
              process,
              plane.network.attachProcess(process),
              settings.with(Setting.CLIENT_BUSY_RATE, busyRate));
    }

    Verification startRead() {
      return verifier.startVerification(process.getMonotonicNanos());
    }
  }

  private GatedHolder startInstance(String address) {
    SimulatedProcess process = plane.createProcess(address);
    Network network = plane.network.attachProcess(process);
    var started = new CoordinatorLease(process, network, settings, 99, address);
    var holder = new LeaseHolder(99, process, network, started, () -> plane.load);
    started.start(holder);
    started.activate();
    return new GatedHolder(holder);
  }

  /**
   * Returns the current counters of the coordinators with {@code indexes}, and the first's time.
   */
  private Horizon readHorizon(int... indexes) {
    Horizon.Builder horizon = Horizon.newBuilder().addAllCounters(List.of(0L, 0L, 0L));
    for (int index : indexes) {
      horizon.setCounters(index, coordinators.get(index).counter);
    }
    return horizon.setFleetTimeMicros(coordinators.get(indexes[0]).fleetTimeMicros).build();
  }

  private void setSilent(int... indexes) {
    for (int index : indexes) {
      coordinators.get(index).grantsRenewals = false;
      coordinators.get(index).answersQueries = false;
    }
  }

  private static Envelope.Builder createPeerMessage() {
    return Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setAcknowledgedBy(1));
  }

  private static Envelope.Builder createRead() {
    return Envelope.newBuilder().setClientRequest(Requests.stat(SpatePath.ROOT));
  }

  private void assertHeld(Envelope.Builder message) {
    sender.send(message);
    plane.runForMillis(70);

    assertThat(lease.isValid()).isTrue();
    assertThat(instance.consumedCount).isZero();
    assertThat(instance.gate.getHeldCount()).isEqualTo(1);
  }

  private void assertWithheldUntilRenewal() {
    plane.runForMillis(20);
    assertThat(lease.findHorizon()).isNull();
    coordinators.forEach(coordinator -> coordinator.grantsRenewals = true);
    plane.assertWithinMillis(60, () -> lease.findHorizon() != null);
  }
}
