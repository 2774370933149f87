package io.spatefs.observability;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.store.StoreStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneReportTest {
  /** Returns the risks of one shard and three coordinators, whose zones are single letters. */
  private static List<String> describeRisks(
      String storeZones, String coordinatorZones, int capacity) {
    List<StoreMember> voters =
        IntStream.range(0, 3)
            .mapToObj(
                index -> StoreMember.newBuilder().setAddress("node" + index).setDiskId(1).build())
            .toList();
    FleetStatus.Builder fleet = FleetStatus.newBuilder().setDesiredInstanceCount(6);
    Map<String, StoreNodeStatus> nodes = new HashMap<>();
    for (int index = 0; index < 3; index++) {
      StoreMember voter = voters.get(index);
      var node = StoreNodeStatus.newBuilder();
      node.getIdentityBuilder().setShardCount(1).setMember(voter);
      node.addReplicasBuilder().setRole(ReplicaStatus.Role.FOLLOWER).addAllVoters(voters);
      if (storeZones.charAt(index) != ' ') {
        node.putZones(voter.getAddress(), storeZones.substring(index, index + 1));
      }
      nodes.put(voter.getAddress(), node.build());
      String zone = coordinatorZones.substring(index, index + 1).strip();
      fleet.addCoordinatorsBuilder().setReachable(true).setZone(zone);
      fleet.addInvokersBuilder().setZone(zone).setCapacity(capacity);
    }
    return ZoneReport.describeRisks(
        new ZoneReport(fleet.build(), StoreStatus.fromNodes(nodes, List.of())).listZones());
  }

  @Test
  void namesWhatWouldNotSurviveTheLossOfAZone() {
    assertThat(describeRisks("abc", "abc", 3)).isEmpty();
    assertThat(describeRisks("   ", "   ", 1)).isEmpty();
    assertThat(describeRisks("aab", "abb", 6))
        .containsExactly(
            "shard 0 would not survive the loss of zone a",
            "the coordinator majority would not survive the loss of zone b");
    assertThat(describeRisks("ab ", "abc", 3))
        .hasSize(2)
        .allMatch(risk -> risk.startsWith("shard 0"));
    assertThat(describeRisks("abc", "abc", 2))
        .hasSize(3)
        .allMatch(risk -> risk.startsWith("2 instances"));
  }
}
