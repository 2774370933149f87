package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void everyPlanKeepsTheReplicasInDifferentZones() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      int zoneCount = random.nextInt(3, 6);
      List<String> nodes = new ArrayList<>();
      Map<String, String> zones = new HashMap<>();
      for (int index = random.nextInt(zoneCount, 13); index > 0; index--) {
        nodes.add("node" + index);
        zones.put(
            nodes.getLast(), "zone" + (index <= zoneCount ? index - 1 : random.nextInt(zoneCount)));
      }
      Collections.shuffle(nodes, random);
      int shardCount = random.nextInt(1, 17);
      List<String> replicas =
          Lists.transform(
              new ShardLayout(64, shardCount).placeInitialReplicas(nodes, zones), nodes::get);
      var placement = new Placement(Lists.partition(replicas, 3), zones);
      assertSeparated(placement, shardCount, zones);
      assertThat(placement.planBalancing(nodes)).isEmpty();

      zones.put("added", zones.get(nodes.getFirst()));
      placement.planBalancing(List.of("added"));
      assertSeparated(placement, shardCount, zones);

      String removed = nodes.set(0, "added");
      placement.planRemoval(removed, nodes);
      assertThat(placement.listShards(removed)).isEmpty();
      assertSeparated(placement, shardCount, zones);
    }
  }

  private static void assertSeparated(
      Placement placement, int shardCount, Map<String, String> zones) {
    for (int shard = 0; shard < shardCount; shard++) {
      assertThat(placement.getVoters(shard)).map(zones::get).hasSize(3).doesNotHaveDuplicates();
    }
  }

  @Test
  void equalZonesGiveEveryNodeAnEqualShare() {
    for (int nodeCount : List.of(3, 6, 9, 12, 21)) {
      List<String> nodes = IntStream.range(0, nodeCount).mapToObj(index -> "node" + index).toList();
      Map<String, String> zones =
          Maps.toMap(nodes, node -> "zone" + nodes.indexOf(node) * 3 / nodeCount);

      List<Integer> indexes = new ShardLayout(64, nodeCount).placeInitialReplicas(nodes, zones);

      assertThat(HashMultiset.create(indexes).entrySet()).allMatch(entry -> entry.getCount() == 3);
      assertThat(Lists.partition(indexes, 3)).map(List::getFirst).doesNotHaveDuplicates();
    }
  }

  @Test
  void moveIntoTheZoneOfAnotherReplicaIsRefused() {
    var placement =
        new Placement(
            List.of(List.of("a1", "b1", "c1")), Map.of("a1", "a", "a2", "a", "b1", "b", "c1", "c"));

    assertThat(placement.findConflict(Placement.createMove(0, "a1", "a2"))).isEmpty();
    assertThat(placement.findConflict(Placement.createMove(0, "b1", "a2")))
        .get()
        .asString()
        .contains("in zone a");
    assertThat(placement.findConflict(Placement.createMove(0, "b1", "x")))
        .get()
        .asString()
        .contains("has no zone");
    assertThatThrownBy(() -> placement.planRemoval("b1", List.of("a1", "a2", "c1")))
        .hasMessageContaining("is in the zone of one");
  }
}
