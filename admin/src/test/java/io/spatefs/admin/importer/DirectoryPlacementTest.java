package io.spatefs.admin.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.admin.source.SyntheticTree;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.synthetic.SyntheticNamespace;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

class DirectoryPlacementTest {
  private static final int PARTITION_COUNT = Partitioning.MAX_PARTITION_COUNT;

  @Test
  void groupsOnlyALargeSource() {
    assertThat(DirectoryPlacement.selectGroupDepth(createTree("files=2000000000"))).isEqualTo(4);
    assertThat(DirectoryPlacement.selectGroupDepth(createTree("files=50000"))).isZero();
  }

  @Test
  void dividesLargeSubtreesAndLoadsEachDirectoryWhereItsEntryPoints() {
    SyntheticTree source = createTree("files=0,directories=5000");
    var placement =
        new DirectoryPlacement(
            source, SpatePath.parse("/a/b"), 1, PARTITION_COUNT, 0, PARTITION_COUNT);
    placement.placeDirectories(1);

    IntSummaryStatistics groupSizes = new IntSummaryStatistics();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      long[] directories = placement.listDirectories(partition);
      groupSizes.accept(directories.length);
      for (long directory : directories) {
        assertThat(placement.getInodePartition(directory)).isEqualTo(partition);
      }
    }
    assertThat(groupSizes.getSum()).isEqualTo(5000);
    assertThat(groupSizes.getMax()).isBetween(100, 256);
  }

  private static SyntheticTree createTree(String specification) {
    return new SyntheticTree(SyntheticNamespace.parse(specification), false);
  }
}
