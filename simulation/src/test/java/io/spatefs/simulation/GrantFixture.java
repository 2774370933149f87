package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.CacheKey;
import io.spatefs.protocol.wire.CacheRenewal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.DirectoryGrant;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.RevokeRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster with one directory, and a scripted client cache at the owner of its children. */
abstract class GrantFixture {
  static final Principal ALICE = new Principal("alice", List.of(), false, false);
  static final Duration UNDELAYED_WRITE = Duration.ofMillis(30);
  static final Duration MAX_DELAYED_WRITE = Duration.ofMillis(530);

  /** A holder that renews without acknowledging gets leases for another 100 ms (M2). */
  static final Duration MAX_WRITE_DURING_RENEWALS = Duration.ofMillis(650);

  static final Duration MAX_FAILOVER = Duration.ofMillis(600);

  final Scenario scenario =
      new Scenario(ClusterOptions.createDefault(4, 8).withSetting(Setting.SPLIT_RATE, 50));
  final SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
  final long directoryId = scenario.findStoredEntry(directory).orElseThrow().getId();
  final int partition = scenario.getPartition(directory);
  final SpatePath file = directory.resolve("f");
  final GrantHolder holder = new GrantHolder(scenario, directory, Principal.SERVER);

  Duration measureWriteDuringRenewals() {
    List<ClientReply> replies = new ArrayList<>();
    scenario.first.startOperation(createFile(file), replies::add);
    Duration duration =
        scenario.measureDuration(
            () -> {
              while (replies.isEmpty()) {
                holder.startRenewal(CacheRenewal.newBuilder());
                scenario.scheduler.runFor(Scheduler.SECOND / 200);
              }
            });
    assertThat(replies.getFirst().getStatus()).isEqualTo(Status.OK);
    assertLeaseExpired();
    return duration;
  }

  SpatePath findPathInSamePartition() {
    return IntStream.range(0, 100)
        .mapToObj(index -> directory.resolve("parent" + index))
        .filter(path -> scenario.getPartition(path) == partition)
        .findFirst()
        .orElseThrow();
  }

  void createFiles(int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      measureWrite(createFile(directory.resolve("old" + index)));
    }
  }

  void assertLeaseExpired() {
    assertThat(holder.expiryNanos).isLessThan(scenario.scheduler.getNanos());
  }

  DirectoryGrant requestGrant(ClientRequest.Builder request) {
    return findGrant(holder.runRequest(partition, request), directoryId);
  }

  static DirectoryGrant findGrant(ClientReply reply, long id) {
    return reply.getCacheGrant().getDirectoriesList().stream()
        .filter(grant -> grant.getDirectoryId() == id)
        .findFirst()
        .orElse(DirectoryGrant.getDefaultInstance());
  }

  Duration measureWrite(ClientRequest.Builder request) {
    return scenario.measureDuration(() -> runSuccessfully(scenario.first, request));
  }

  List<CacheKey> listInvalidatedKeys() {
    return holder.invalidations.stream()
        .flatMap(message -> message.getKeysList().stream())
        .toList();
  }

  CacheKey createKey(String name) {
    return CacheKey.newBuilder()
        .setDirectoryId(directoryId)
        .setName(ByteString.copyFromUtf8(name))
        .build();
  }

  /** Returns the owner, which has dropped the partition while a silent holder has a grant. */
  LeaseId dropPartitionUnderLease() {
    requestGrant(Requests.stat(file));
    holder.acknowledging = false;
    int invalidationCount = holder.invalidations.size();
    LeaseId owner = getRecordedOwner();
    var request = RevokeRequest.newBuilder().setTarget(owner).addPartitions(partition);
    scenario.callServer(
        scenario.cluster.getCoordinatorAddresses().getFirst(),
        Principal.SERVER,
        Envelope.newBuilder()
            .setCoordinator(CoordinatorMessage.newBuilder().setRevokeRequest(request)));
    scenario.waitUntil(() -> holder.invalidations.size() > invalidationCount);
    return owner;
  }

  long countCommits() {
    return scenario.cluster.getStore().getContents().getState(partition).getSequence();
  }

  LeaseId getRecordedOwner() {
    return scenario.cluster.getStore().getContents().getState(partition).getOwner();
  }

  static boolean declaresGrantor(Envelope envelope) {
    return envelope.getHorizonQuery().getGrantorId() != 0
        || envelope.getCoordinator().getRenewal().getGrantor();
  }
}
