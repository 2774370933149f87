package io.spatefs.simulation.control;

import static io.spatefs.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RevokeRequest;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the round trips to the coordinators of the two queries that a takeover waits for. */
class QuorumQueriesTest {
  private static final int COORDINATOR_COUNT = 3;
  private static final int MAX_RUNNING_REVOCATIONS = 24;

  private final ControlPlane plane = new ControlPlane(1, ControlPlane.createSettings(3));
  private final LeaseHolder successor = plane.holders.get(0);
  private final LeaseHolder frozen = plane.holders.get(1);
  private final List<CoordinatorMessage> messages = new ArrayList<>();

  @Test
  void firstHolderListingTakesOneRound() {
    recordMessages();

    assertThat(countListingRounds()).isOne();
  }

  /** The id differs as if each coordinator had forgotten a generation since its last grant. */
  @Test
  void holderListingTakesAnotherRoundIfTheGrantsHaveOutdatedRegistrationIds() {
    plane.network.setInterceptor(
        (sender, envelope) -> {
          if (!envelope.getCoordinator().hasGrant()) {
            messages.add(envelope.getCoordinator());
            return false;
          }
          Envelope.Builder outdated = envelope.toBuilder();
          var grant = outdated.getCoordinatorBuilder().getGrantBuilder();
          grant.setHolderListRegistrationId(grant.getHolderListRegistrationId() - 1);
          sender.getPeer().injectMessage(outdated.build());
          return true;
        });
    plane.runForMillis(100);

    assertThat(countListingRounds()).isGreaterThan(1);
  }

  @Test
  void laterRevocationStartsWhileTheFirstWaitsForTheLease() {
    frozen.process.freeze(20 * SECOND, StoppedClocks.NONE);
    recordMessages();
    revokeInSeparateBatches(2);

    assertThat(listRequestedPartitions()).containsExactly(0, 1);
    assertThat(successor.pendingQueryCount).isEqualTo(2);
  }

  @Test
  void revocationsOfOneTargetPastTheBoundWaitAndDelayNoOtherTarget() {
    frozen.process.freeze(20 * SECOND, StoppedClocks.NONE);
    recordMessages();
    revokeInSeparateBatches(MAX_RUNNING_REVOCATIONS + 2);
    successor.revokeLease(plane.holders.get(2), 100);
    plane.runForMillis(1);

    assertThat(listRequestedPartitions())
        .hasSize(MAX_RUNNING_REVOCATIONS + 1)
        .contains(100)
        .doesNotContain(MAX_RUNNING_REVOCATIONS);
    plane.assertWithinMillis(300, () -> successor.pendingQueryCount == 0);
  }

  private void recordMessages() {
    plane.network.setInterceptor((_, envelope) -> !messages.add(envelope.getCoordinator()));
  }

  private long countListingRounds() {
    successor.listHolders(plane.holders);
    plane.assertWithinMillis(100, () -> successor.pendingQueryCount == 0);
    return messages.stream().filter(CoordinatorMessage::hasListHolders).count() / COORDINATOR_COUNT;
  }

  private void revokeInSeparateBatches(int partitionCount) {
    IntStream.range(0, partitionCount)
        .forEach(
            partition -> {
              successor.revokeLease(frozen, partition);
              plane.runForMillis(2);
            });
  }

  private List<Integer> listRequestedPartitions() {
    return messages.stream()
        .map(CoordinatorMessage::getRevokeRequest)
        .map(RevokeRequest::getPartitionsList)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }
}
