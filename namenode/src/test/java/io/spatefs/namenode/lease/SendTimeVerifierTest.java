package io.spatefs.namenode.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Grant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that the random faults of {@code LeaseGatePropertyTest} do not reach. */
class SendTimeVerifierTest {
  private static final int LEASE_MICROS = 250_000;
  private static final long CLOCK_MICROS = 1L << 50;
  private static final long OTHER_PROCESS_MICROS = 1L << 55;

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final SendTimeVerifier verifier = new SendTimeVerifier(loop, 3);
  private final ClientClock client = new ClientClock();

  /** The expiry is known on a coordinator's clock from its second grant on. */
  @BeforeEach
  void renewWithoutFirstCoordinator() {
    confirmRenewal(0, CLOCK_MICROS, CLOCK_MICROS);
    confirmRenewal(0, CLOCK_MICROS, CLOCK_MICROS);
  }

  @Test
  void rejectsMessagesWithoutATime() {
    assertThat(acceptRequest(0)).isFalse();
    confirmRenewal(0, CLOCK_MICROS, CLOCK_MICROS);
    assertThat(acceptRequest(0)).isTrue();

    assertThat(verifier.acceptClientRequest(client, Envelope.getDefaultInstance())).isFalse();
    assertThat(verifier.acceptPeerMessage(Envelope.getDefaultInstance())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {LEASE_MICROS, Long.MAX_VALUE / 100, Long.MAX_VALUE})
  void rejectsARequestFromAfterTheExpiry(long clientMicros) {
    acceptRequest(0);
    confirmRenewal(0, CLOCK_MICROS, CLOCK_MICROS);

    assertThat(acceptRequest(clientMicros)).isFalse();
  }

  @Test
  void horizonCoversAPeersValueThatItCannotKeep() {
    assertThat(acceptHorizon(OTHER_PROCESS_MICROS, CLOCK_MICROS, 0)).isTrue();
    assertThat(getHorizon().getLast()).isEqualTo(CLOCK_MICROS);

    assertThat(acceptHorizon(CLOCK_MICROS, CLOCK_MICROS + 200_000, 0)).isTrue();

    assertThat(getHorizon().getLast()).isGreaterThan(CLOCK_MICROS + 200_000);
  }

  @Test
  void horizonCoversAValueThatAGrantReplaces() {
    assertThat(acceptHorizon(OTHER_PROCESS_MICROS, CLOCK_MICROS + 200_000, 0)).isTrue();

    confirmRenewal(CLOCK_MICROS, CLOCK_MICROS, CLOCK_MICROS);

    assertThat(getHorizon())
        .allSatisfy(
            micros -> assertThat(micros).isBetween(CLOCK_MICROS + 200_000, CLOCK_MICROS + 300_000));
  }

  /** A bound that kept growing by the drift margin would be ahead when the coordinator returns. */
  @Test
  void horizonOmitsACoordinatorThatMissedTheConfirmedRenewal() {
    confirmRenewal(CLOCK_MICROS, CLOCK_MICROS, CLOCK_MICROS);
    confirmRenewal(0, CLOCK_MICROS, CLOCK_MICROS);

    assertThat(getHorizon()).containsExactly(0L, CLOCK_MICROS, CLOCK_MICROS);
  }

  /** Takes each coordinator's clock in its grant, or 0 if it does not answer. */
  private void confirmRenewal(long... clockMicros) {
    SentRenewal renewal = verifier.createRenewal();
    for (int index = 0; index < clockMicros.length; index++) {
      if (clockMicros[index] != 0) {
        Grant.Builder grant = Grant.newBuilder().setDurationMicros(LEASE_MICROS);
        verifier.recordGrant(index, renewal, grant.setClockMicros(clockMicros[index]).build());
      }
    }
    verifier.recordConfirmation(renewal, renewal.monotonicNanos() + LEASE_MICROS * 1_000L);
  }

  private boolean acceptRequest(long clientMicros) {
    return verifier.acceptClientRequest(
        client, Envelope.newBuilder().setClientClockMicros(clientMicros).build());
  }

  private boolean acceptHorizon(long firstMicros, long secondMicros, long thirdMicros) {
    return verifier.acceptPeerMessage(
        Envelope.newBuilder()
            .addAllHorizonMicros(List.of(firstMicros, secondMicros, thirdMicros))
            .build());
  }

  private List<Long> getHorizon() {
    return verifier.addHorizon(Envelope.newBuilder()).getHorizonMicrosList();
  }
}
