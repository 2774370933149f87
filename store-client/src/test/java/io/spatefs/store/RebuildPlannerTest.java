package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreAdminRequest.MoveReplica;
import io.spatefs.protocol.wire.StoreCluster;
import io.spatefs.protocol.wire.StoreIdentity;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.protocol.wire.StoreNodeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every shard has lost its voter on node "c". A node's zone is the first letter of its name. */
class RebuildPlannerTest {
  private static final long GIBIBYTE = 1L << 30;

  private final Map<String, StoreNodeStatus.Builder> nodes = new TreeMap<>();
  private int shardCount;

  private static StoreMember createMember(String address) {
    return StoreMember.newBuilder().setAddress(address).setDiskId(1).build();
  }

  private StoreNodeStatus.Builder getNode(String address) {
    return nodes.computeIfAbsent(
        address,
        _ ->
            StoreNodeStatus.newBuilder()
                .setIdentity(
                    StoreIdentity.newBuilder()
                        .setMember(createMember(address))
                        .setCluster(StoreCluster.getDefaultInstance()))
                .setFreeDiskBytes(100 * GIBIBYTE)
                .putZones(address, address.substring(0, 1))
                .addLostAddresses("c"));
  }

  private void addShard(String leader, String follower) {
    for (String address : List.of(leader, follower)) {
      getNode(address)
          .addReplicasBuilder()
          .setShard(shardCount)
          .setRole(address.equals(leader) ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER)
          .setTableBytes(GIBIBYTE)
          .addAllVoters(
              Stream.of(leader, follower, "c").map(RebuildPlannerTest::createMember).toList());
    }
    shardCount++;
  }

  private StoreStatus createStatus() {
    nodes.values().forEach(node -> node.getIdentityBuilder().setShardCount(shardCount));
    return StoreStatus.fromNodes(
        Map.copyOf(Maps.transformValues(nodes, StoreNodeStatus.Builder::build)), List.of());
  }

  /** Returns the target of each shard's running move, or "-". */
  private List<String> listTargets() {
    var planner = new RebuildPlanner(createStatus());
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> planner.findMove(shard).map(MoveReplica::getTargetAddress).orElse("-"))
        .toList();
  }

  @Test
  void targetNeedsRoomAWorkingDiskAndAThirdZone() {
    addShard("a1", "b1");
    getNode("a2");
    getNode("d1").setFreeDiskBytes(2 * GIBIBYTE);
    getNode("d2").getIdentityBuilder().setRetired(true);
    getNode("d3").addReplicasBuilder().setRole(ReplicaStatus.Role.FAILED);
    assertThat(listTargets()).containsExactly("-");
    assertThat(createStatus().describeProblems())
        .contains(
            "shard 0 has lost c, and no other node with room in a third zone can take its replica");

    getNode("d1").setFreeDiskBytes(3 * GIBIBYTE);
    assertThat(listTargets()).containsExactly("d1");
  }

  /** The leader's invitation has expired while the target was down. */
  @Test
  void interruptedCopyDoesNotCountAgainstTheRoomOfItsTarget() {
    addShard("a1", "b1");
    getNode("d1").setFreeDiskBytes(2 * GIBIBYTE).addReplicasBuilder();
    assertThat(listTargets()).containsExactly("-");

    getNode("d1").getReplicasBuilder(0).setDownloadBytes(GIBIBYTE / 2);
    assertThat(listTargets()).containsExactly("d1");

    getNode("d1").getReplicasBuilder(0).clearDownloadBytes().setTableBytes(GIBIBYTE);
    assertThat(listTargets()).containsExactly("d1");
  }

  @Test
  void bothOtherVotersMustBeCurrentAndAgree() {
    addShard("a1", "b1");
    getNode("d1");
    assertThat(listTargets()).containsExactly("d1");

    getNode("b1").clearLostAddresses();
    assertThat(listTargets()).containsExactly("-");

    getNode("b1")
        .addLostAddresses("c")
        .getReplicasBuilder(0)
        .setRole(ReplicaStatus.Role.RECOVERING);
    assertThat(listTargets()).containsExactly("-");

    getNode("b1").getReplicasBuilder(0).setRole(ReplicaStatus.Role.FOLLOWER);
    getNode("c");
    assertThat(listTargets()).containsExactly("-");
  }

  @Test
  void nodeTakesPartInOneCopyAndKeepsTheOneThatHasBegun() {
    addShard("a1", "b1");
    addShard("a1", "b1");
    addShard("b1", "a1");
    List.of("d1", "d2", "d3").forEach(this::getNode);
    assertThat(listTargets()).containsExactly("d1", "-", "d3");

    // The copy has used the room that it needed, and its leader has changed.
    getNode("d2").setFreeDiskBytes(GIBIBYTE);
    getNode("b1").getReplicasBuilder(1).setJoiningMember(createMember("d2"));
    assertThat(listTargets()).containsExactly("-", "d2", "d3");
  }
}
