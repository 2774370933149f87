package io.spatefs.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.coordinator.lease.LeaseTable;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.HorizonAnswer;
import io.spatefs.protocol.wire.HorizonQuery;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.Renewal;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators' rules of L5, and the time in their answers (T1). */
class HorizonServiceTest {
  private static final int MAX_QUERY_RATE = 1_000;
  private static final Principal USER = new Principal("alice", List.of(), false, false);

  private final ControlPlane plane =
      new ControlPlane(
          1, ControlPlane.createSettings(6).with(Setting.COORDINATOR_QUERY_RATE, MAX_QUERY_RATE));

  @Test
  void eachDropAfterAGrantIncrementsTheCounter() {
    for (int partition = 0; partition < 3; partition++) {
      long counter = queryCoordinator(USER, 0).getDropCounter();
      plane.holders.get(0).revokeLease(plane.holders.get(1), partition);
      plane.runForMillis(200);
      assertThat(queryCoordinator(USER, 0).getDropCounter()).isGreaterThan(counter);
    }
  }

  /** A later revocation queues no drop, because the coordinator does not know its target. */
  @Test
  void evictionIncrementsTheCounter() {
    LeaseTable leases = new LeaseTable(plane.coordinators[0], Duration.ofMillis(250));
    Renewal renewal =
        Renewal.newBuilder().setLeaseId(LeaseId.newBuilder().setInstanceId(1)).build();
    long counter = leases.renew(renewal).getDropCounter();
    plane.runForMillis(300);

    assertThat(leases.forgetInstance(1)).isTrue();
    assertThat(leases.renew(renewal).getDropCounter()).isGreaterThan(counter);
  }

  /** Its silence lets the instances' clocks pass the times that its predecessor has recorded. */
  @Test
  void restartedCoordinatorIsSilentAndThenHasAnUnrelatedCounter() {
    long counter = queryCoordinator(USER, 0).getDropCounter();
    plane.restartCoordinator(0);
    plane.runForMillis(150);
    assertThat(queryCoordinator(USER, 0)).isEqualTo(HorizonAnswer.getDefaultInstance());
    plane.runForMillis(200);
    long restartedCounter = queryCoordinator(USER, 0).getDropCounter();
    assertThat(restartedCounter).isPositive();
    assertThat(Math.abs(restartedCounter - counter)).isGreaterThan(1L << 24);
  }

  @Test
  void onlyAnInstancesQueryAdvancesTheTime() {
    long laterMicros = queryCoordinator(USER, 0).getFleetTimeMicros() + 200_000;

    assertThat(queryCoordinator(USER, laterMicros).getFleetTimeMicros()).isLessThan(laterMicros);
    queryCoordinator(Principal.SERVER, laterMicros);
    assertThat(queryCoordinator(USER, 0).getFleetTimeMicros()).isGreaterThanOrEqualTo(laterMicros);
  }

  /** The instance may have been paused during a repair of the time (T2). */
  @Test
  void queryWithATimeFarAheadIsIgnored() {
    long laterMicros = queryCoordinator(USER, 0).getFleetTimeMicros() + 60_000_000;

    assertThat(queryCoordinator(Principal.SERVER, laterMicros))
        .isEqualTo(HorizonAnswer.getDefaultInstance());
    assertThat(queryCoordinator(USER, 0).getFleetTimeMicros()).isLessThan(laterMicros);
  }

  @ParameterizedTest(name = "requestIntervalMicros={0}")
  @ValueSource(ints = {1_000, 100})
  void loadOfEachCoordinatorIsCapped(int requestIntervalMicros) {
    for (LeaseHolder holder : plane.holders) {
      RawSender client = new RawSender(plane, new GatedHolder(holder));
      client.process.scheduleRepeating(
          Duration.ofNanos(requestIntervalMicros * 1_000L), client::sendRequest);
    }
    plane.runForMillis(1_000);
    Map<SimulatedProcess, Integer> messageCounts = new HashMap<>();
    plane.network.setInterceptor(
        (sender, envelope) -> {
          if (envelope.hasHorizonQuery() || envelope.getCoordinator().hasRenewal()) {
            messageCounts.merge(sender.getPeer().getProcess(), 1, Integer::sum);
          }
          return false;
        });
    plane.runForMillis(1_000);

    int periodicRenewalCount = 21 * plane.holders.size();
    assertThat(messageCounts.values())
        .allMatch(count -> count < MAX_QUERY_RATE * 1.1 + periodicRenewalCount)
        .anyMatch(count -> count > MAX_QUERY_RATE * 0.9);
  }

  @Test
  void busyInstanceSendsTwoRoundsPerRoundTrip() {
    ControlPlane uncapped = new ControlPlane(1, ControlPlane.createSettings(1));
    RawSender client = new RawSender(uncapped, new GatedHolder(uncapped.holders.getFirst()));
    client.process.scheduleRepeating(Duration.ofNanos(100_000), client::sendRequest);
    uncapped.runForMillis(1_000);
    Set<Long> rounds = new HashSet<>();
    uncapped.network.setInterceptor(
        (_, envelope) -> {
          if (envelope.hasHorizonQuery()) {
            rounds.add(envelope.getCallId());
          }
          return false;
        });
    uncapped.runForMillis(1_000);

    // The mean round trip is 2 ms, and a round lasts for the slower of two.
    assertThat(rounds.size()).isBetween(700, 1_100);
  }

  /** Returns the first coordinator's answer, or the default instance if it gives none. */
  private HorizonAnswer queryCoordinator(Principal caller, long fleetTimeMicros) {
    SimulatedProcess process = new SimulatedProcess(plane.scheduler, "caller", caller, 10_000, 1);
    List<HorizonAnswer> answers = new ArrayList<>();
    new RpcClient(process, plane.network.attachProcess(process))
        .call(
            "coordinator0:1",
            Envelope.newBuilder()
                .setHorizonQuery(HorizonQuery.newBuilder().setFleetTimeMicros(fleetTimeMicros)),
            Duration.ofMillis(20),
            reply ->
                answers.add(
                    reply == null ? HorizonAnswer.getDefaultInstance() : reply.getHorizonAnswer()));
    plane.assertWithinMillis(200, () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
