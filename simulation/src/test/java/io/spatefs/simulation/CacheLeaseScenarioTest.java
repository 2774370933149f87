package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.coordinator.lease.LeaseTable;
import io.spatefs.protocol.CacheLeases;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.CacheInvalidation;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.CacheRenewalReply;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.HandoffRequest;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RevokeRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedConnection;
import io.spatefs.simulation.runtime.SimulatedProcess;
import io.spatefs.simulation.runtime.SimulatedProcess.StoppedClocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No write precedes the end of a client cache's lease, whatever its owner does (M2, M3). */
class CacheLeaseScenarioTest extends GrantFixture {
  @Test
  void silentHolderDelaysOneWriteAndGetsNoLeaseBeforeItAcknowledges() {
    requestGrant(Requests.list(directory, 10));
    holder.acknowledging = false;
    assertThat(measureWrite(createFile(file))).isLessThan(MAX_DELAYED_WRITE);
    assertLeaseExpired();
    assertThat(measureWrite(createFile(directory.resolve("g")))).isLessThan(UNDELAYED_WRITE);
    CacheRenewalReply renewal = holder.renewLease();
    assertThat(renewal.getLease().getDurationMicros()).isZero();
    assertThat(renewal.getInvalidationsList())
        .flatMap(CacheInvalidation::getKeysList)
        .containsExactly(createKey("f"), createKey("/"), createKey("g"));
    assertThat(holder.acknowledge(renewal.getLease().getSequence()).getLease().getDurationMicros())
        .isGreaterThan(400_000);
  }

  @Test
  void renewalsWithoutAcknowledgementDoNotProlongTheWait() {
    requestGrant(Requests.stat(file));
    holder.acknowledging = false;
    assertThat(measureWriteDuringRenewals()).isLessThan(MAX_WRITE_DURING_RENEWALS);
  }

  @Test
  void closedConnectionKeepsItsLeaseButClosedSessionDoesNot() {
    GrantHolder closing = new GrantHolder(scenario, directory, ALICE);
    closing.runRequest(partition, Requests.stat(file));
    closing.acknowledging = false;
    closing.closeSession();
    assertThat(measureWrite(createFile(file))).isLessThan(UNDELAYED_WRITE);
    requestGrant(Requests.stat(file));
    holder.process.crash();
    assertThat(measureWrite(Requests.delete(file, false))).isLessThan(MAX_DELAYED_WRITE);
    assertLeaseExpired();
  }

  @Test
  void ownerThatIsCutOffFromServersGivesNoLeaseThatOutlastsTheTakeover() {
    requestGrant(Requests.stat(file));
    holder.acknowledging = false;
    SimulatedProcess owner = scenario.getOwner(directory);
    // The owner is back, and has dropped the partition, while the holder's lease still lasts.
    scenario
        .cluster
        .getNetwork()
        .partitionLinks(
            owner::equals,
            receiver -> !receiver.equals(holder.process),
            Scheduler.SECOND * 35 / 100,
            /* lossy= */ true);
    assertThat(measureWriteDuringRenewals()).isLessThan(MAX_FAILOVER);
    assertThat(scenario.getOwner(directory)).isNotSameAs(owner);
  }

  @Test
  void handoffWaitsForSilentHoldersWithoutStallingItsPartitions() {
    List<SpatePath> directories = scenario.makeDirectories(SpatePath.ROOT, "moved", 12);
    Map<SpatePath, GrantHolder> holders = new LinkedHashMap<>();
    Map<SpatePath, SimulatedProcess> firstOwners = new LinkedHashMap<>();
    for (SpatePath path : directories) {
      GrantHolder silent = new GrantHolder(scenario, path, ALICE);
      silent.acknowledging = false;
      silent.runRequest(scenario.getPartition(path), Requests.list(path, 10));
      holders.put(path, silent);
      firstOwners.put(path, scenario.getOwner(path));
    }
    scenario.resizeFleet(1);
    for (int round = 0;
        directories.stream().map(scenario::getOwner).distinct().count() > 1;
        round++) {
      assertThat(round).as("rounds until the fleet has shrunk").isLessThan(10_000);
      holders.values().forEach(silent -> silent.startRenewal(CacheRenewal.newBuilder()));
      SpatePath probed = directories.get(round % directories.size()).resolve("f");
      assertThat(scenario.measureDuration(() -> scenario.getStatStatus(probed)))
          .isLessThan(Duration.ofMillis(50));
      holders.forEach(
          (path, silent) -> {
            if (scenario.getOwner(path) != firstOwners.get(path)) {
              assertThat(silent.expiryNanos).isLessThan(scenario.scheduler.getNanos());
            }
          });
    }
    directories.stream()
        .filter(path -> scenario.getOwner(path) != firstOwners.get(path))
        .forEach(
            path ->
                assertThat(measureWrite(createFile(path.resolve("f"))))
                    .isLessThan(Duration.ofMillis(50)));
  }

  /** The other two coordinators have confirmed the lease. */
  @ParameterizedTest(name = "uninformedIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void successorOfAKilledOwnerWaitsForTheLease(int uninformedIndex) {
    SimulatedProcess uninformed = scenario.cluster.getCoordinators().get(uninformedIndex);
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) ->
                sender.getPeer().getProcess() == uninformed && declaresGrantor(envelope));
    requestGrant(Requests.stat(file));
    scenario.getOwner(directory).crash();
    assertThat(measureWrite(createFile(file))).isLessThan(MAX_FAILOVER);
    assertLeaseExpired();
  }

  @ParameterizedTest
  @EnumSource(StoppedClocks.class)
  void successorOfAFrozenOwnerWaitsForTheLease(StoppedClocks stoppedClocks) {
    requestGrant(Requests.stat(file));
    scenario.getOwner(directory).freeze(5 * Scheduler.SECOND, stoppedClocks);
    assertThat(measureWrite(createFile(file))).isLessThan(MAX_FAILOVER);
    assertLeaseExpired();
  }

  @Test
  void ownerThatFreezesDuringAHandoffStallsItsPartitionsOnce() {
    List<SpatePath> paths = scenario.makeDirectories(SpatePath.ROOT, "moved", 30);
    List<GrantHolder> holders = new ArrayList<>();
    for (SpatePath path : paths) {
      holders.add(new GrantHolder(scenario, path, ALICE));
      holders.getLast().runRequest(scenario.getPartition(path), Requests.list(path, 10));
    }
    holders.forEach(
        other ->
            other.process.scheduleRepeating(
                Duration.ofMillis(200), () -> other.startRenewal(CacheRenewal.newBuilder())));
    scenario.resizeFleet(1);
    HandoffRequest request =
        scenario
            .interceptNext(
                envelope -> envelope.getPeer().getHandoffRequest().getPartitionsCount() > 0)
            .envelope()
            .getPeer()
            .getHandoffRequest();
    SpatePath moved =
        paths.stream()
            .filter(path -> scenario.getPartition(path) == request.getPartitions(0))
            .findFirst()
            .orElseThrow();
    scenario.getOwner(moved).freeze(5 * Scheduler.SECOND, StoppedClocks.NONE);
    assertThat(measureWrite(createFile(moved.resolve("f")))).isLessThan(MAX_FAILOVER);
  }

  @Test
  void successorServesReadsBeforeTheLeaseEnds() {
    requestGrant(Requests.stat(file));
    scenario.getOwner(directory).crash();
    assertThat(scenario.getStatStatus(file)).isEqualTo(Status.NOT_FOUND);
    assertThat(holder.expiryNanos).isGreaterThan(scenario.scheduler.getNanos());
  }

  @Test
  void secondSuccessorWaitsForTheLeaseOfTheFirstOwner() {
    requestGrant(Requests.stat(file));
    LeaseId first = getRecordedOwner();
    scenario.getOwner(directory).crash();
    scenario.waitUntil(() -> !getRecordedOwner().equals(first));
    scenario.getOwner(directory).crash();
    measureWrite(createFile(file));
    assertLeaseExpired();
  }

  /** The coordinators have recorded no confirmation for such a request. */
  @Test
  void requestFromBeforeTheActivationOfItsInstanceGetsNoGrant() {
    Scenario single = new Scenario(ClusterOptions.createDefault(1, 1));
    single.getOwner(SpatePath.ROOT).crash();
    single.waitUntil(() -> !single.cluster.getPlatform().getInstances().isEmpty());
    var successor = single.cluster.getPlatform().getInstances().getFirst();
    List<SimulatedConnection> senders = new ArrayList<>();
    single
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) ->
                sender.getProcess() == successor.process()
                    && envelope.hasCoordinator()
                    && senders.add(sender));
    single.awaitElement(senders);
    GrantHolder early = new GrantHolder(single, successor.address(), ALICE);
    Supplier<Envelope> stat = early.startRequest(0, Requests.stat(SpatePath.ROOT));
    single.scheduler.runFor(UNDELAYED_WRITE.toNanos());
    single.cluster.getNetwork().setInterceptor((_, _) -> false);

    assertThat(stat.get().getClientReply())
        .returns(Status.OK, ClientReply::getStatus)
        .returns(false, ClientReply::hasCacheGrant);
    assertThat(early.runRequest(0, Requests.stat(SpatePath.ROOT)).hasCacheGrant()).isTrue();
  }

  @Test
  void ownerThatClaimsItsPartitionAgainWaitsForItsOwnLeases() {
    LeaseId owner = dropPartitionUnderLease();
    assertThat(measureWriteDuringRenewals()).isLessThan(MAX_WRITE_DURING_RENEWALS);
    assertThat(getRecordedOwner()).isEqualTo(owner);
  }

  @Test
  void handoffOfADroppedPartitionPassesOnItsLeases() {
    LeaseId owner = dropPartitionUnderLease();
    var request =
        HandoffRequest.newBuilder()
            .setOwnerInstanceId(owner.getInstanceId())
            .setSuccessorAddress("successor:1")
            .setRoutingVersion(Long.MAX_VALUE)
            .addPartitions(partition)
            .addEpochs(0);
    Envelope reply =
        scenario.callServer(
            owner.getAddress(),
            Principal.SERVER,
            Envelope.newBuilder().setPeer(PeerMessage.newBuilder().setHandoffRequest(request)));
    assertThat(reply.getPeer().getHandoffReply().getReleased(0).getHasCacheLeases()).isTrue();
  }

  @Test
  void successorWaitsForTheLeasesThatAHandoffPassesOn() {
    Set<Integer> released = new HashSet<>();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) -> {
              if (envelope.getPeer().getHandoffReply().getReleasedCount() == 0) {
                return false;
              }
              Envelope.Builder changed = envelope.toBuilder();
              for (var handoff :
                  changed.getPeerBuilder().getHandoffReplyBuilder().getReleasedBuilderList()) {
                released.add(handoff.setHasCacheLeases(true).getPartition());
              }
              sender.getPeer().injectMessage(changed.build());
              return true;
            });
    List<SpatePath> paths = scenario.makeDirectories(SpatePath.ROOT, "moved", 30);
    scenario.resizeFleet(1);
    scenario.waitUntil(() -> !released.isEmpty());
    SpatePath moved =
        paths.stream()
            .filter(path -> released.contains(scenario.getPartition(path)))
            .findFirst()
            .orElseThrow();
    assertThat(measureWrite(createFile(moved.resolve("f"))))
        .isGreaterThan(Duration.ofNanos(CacheLeases.DURATION_MICROS * 1_000L));
  }

  /**
   * The request carries a horizon that the woken owner covers, as that of a tentative read does.
   */
  @ParameterizedTest(name = "renewal={0}")
  @ValueSource(booleans = {false, true})
  void wokenOwnerExtendsNoLeaseOfALostPartition(boolean renewal) {
    holder.horizon =
        scenario.recordMessages(() -> requestGrant(Requests.stat(file))).stream()
            .filter(Envelope::hasHorizon)
            .toList()
            .getLast()
            .getHorizon();
    holder.acknowledging = false;
    SimulatedProcess zombie = scenario.getOwner(directory);
    zombie.freeze(Scheduler.SECOND, StoppedClocks.BOTH);
    scenario
        .cluster
        .getNetwork()
        .partitionLinks(
            sender -> sender != holder.process,
            zombie::equals,
            Scheduler.SECOND * 11 / 10,
            /* lossy= */ true);
    Duration stall = measureWrite(createFile(file));
    scenario.scheduler.runFor(Scheduler.SECOND - stall.toNanos());
    if (renewal) {
      holder.startRenewal(CacheRenewal.newBuilder());
    } else {
      holder.startRequest(partition, Requests.stat(file));
    }
    scenario.waitUntil(() -> holder.replyCount == 2);
    assertLeaseExpired();
  }

  @ParameterizedTest(name = "killed={0}")
  @ValueSource(booleans = {false, true})
  void fastClockOfANamenodeShortensNoWait(boolean killed) {
    scenario.cluster.getNamenodes().forEach(namenode -> namenode.setClockRate(3));
    scenario.scheduler.runFor(Scheduler.SECOND);
    GrantHolder silent = new GrantHolder(scenario, directory, ALICE);
    silent.acknowledging = false;
    silent.runRequest(partition, Requests.stat(file));
    assertThat(silent.expiryNanos).isGreaterThan(scenario.scheduler.getNanos());
    if (killed) {
      scenario.getOwner(directory).crash();
    }
    measureWrite(createFile(file));
    assertThat(silent.expiryNanos).isLessThan(scenario.scheduler.getNanos());
  }

  @Test
  void fastClockOfOneCoordinatorShortensNoWait() {
    requestGrant(Requests.stat(file));
    holder.acknowledging = false;
    Supplier<ClientReply> write = scenario.startOperation(createFile(file));
    scenario.scheduler.runFor(Scheduler.SECOND / 10);
    scenario.cluster.getCoordinators().getFirst().setClockRate(2);
    assertThat(write.get().getStatus()).isEqualTo(Status.OK);
    assertLeaseExpired();
  }

  @Test
  void restartedCoordinatorAssumesALeaseOfEveryInstance() {
    LeaseTable restarted = new LeaseTable(holder.process, Duration.ofMillis(250));
    RevokeRequest request = RevokeRequest.newBuilder().setTarget(getRecordedOwner()).build();
    scenario.scheduler.runFor(300 * Scheduler.MILLISECOND);
    assertThat(restarted.revoke(request).getCacheLeaseMicros()).isEqualTo(180_000);
    scenario.scheduler.runFor(180 * Scheduler.MILLISECOND);
    assertThat(restarted.revoke(request).getCacheLeaseMicros()).isZero();
  }

  @Test
  void expiredTokenGetsNoLease() {
    requestGrant(Requests.stat(file));
    long expiryNanos = holder.expiryNanos;
    holder.process.expireToken();
    holder.startRenewal(CacheRenewal.newBuilder());
    assertThat(holder.runRequest(partition, Requests.stat(file)).hasCacheGrant()).isFalse();
    scenario.scheduler.runFor(Scheduler.SECOND);
    assertThat(holder.expiryNanos).isEqualTo(expiryNanos);
  }

  @Test
  void acknowledgedInvalidationsCauseNoRenewalsAtTheCoordinators() {
    for (int index = 0; index < 30; index++) {
      new GrantHolder(scenario, directory, Principal.SERVER)
          .runRequest(partition, Requests.stat(file));
    }
    measureWrite(createFile(file));
    LongSupplier renewalCounter =
        () ->
            scenario.recordMessages(() -> scenario.scheduler.runFor(Scheduler.SECOND)).stream()
                .filter(envelope -> envelope.getCoordinator().hasRenewal())
                .count();

    long countAfterWrite = renewalCounter.getAsLong();

    // The two seconds can differ by one periodic renewal of 4 instances at 3 coordinators.
    assertThat(countAfterWrite).isLessThanOrEqualTo(renewalCounter.getAsLong() + 4 * 3);
  }

  @Test
  void idleCacheDelaysNeitherWritesNorATakeover() {
    requestGrant(Requests.list(directory, 10));
    holder.acknowledging = false;
    scenario.scheduler.runFor(MAX_DELAYED_WRITE.toNanos());
    assertThat(
            scenario.recordMessages(
                () -> assertThat(measureWrite(createFile(file))).isLessThan(UNDELAYED_WRITE)))
        .noneMatch(GrantFixture::declaresGrantor);
    scenario.getOwner(directory).crash();
    assertThat(measureWrite(Requests.delete(file, false))).isLessThan(Duration.ofMillis(300));
  }
}
