package io.spatefs.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.SpatePath;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyntheticNamespaceTest {
  @ParameterizedTest
  @CsvSource({"0,1", "50,1", "0,40", "7,2", "100,9", "3000,50000", "20000,3000"})
  void traversalAgreesWithRandomAccess(long fileCount, long directoryCount) {
    var namespace = new SyntheticNamespace(7, fileCount, directoryCount);
    Set<String> paths = new HashSet<>(Set.of(""));
    for (long directory = 0; directory < directoryCount; directory++) {
      String parentPath = namespace.getPath(directory);
      namespace.visitChildren(
          directory,
          (index, name, attributes) -> {
            assertThat(namespace.getPath(index)).isEqualTo(parentPath + "/" + name);
            assertThat(namespace.getAttributes(index)).isEqualTo(attributes.build());
            assertThat(paths.add(parentPath + "/" + name)).isTrue();
          });
    }
    assertThat(paths).hasSize((int) (fileCount + directoryCount));
  }

  @Test
  void fullSizeNamespaceHasUnevenDirectories() {
    var namespace = SyntheticNamespace.parse("files=2000000000");
    assertThat(namespace.getDirectoryCount()).isEqualTo(300_000_000);
    LongSummaryStatistics childCounts =
        new SplittableRandom(1)
            .longs(100_000, 0, namespace.getDirectoryCount())
            .map(namespace::getChildCount)
            .summaryStatistics();
    assertThat(childCounts.getAverage()).isBetween(6.5, 9.0);
    assertThat(childCounts.getMax()).isGreaterThan(1000);
    assertThat(SpatePath.parse(namespace.getPath(namespace.getEntryCount() - 1)).getDepth())
        .isEqualTo(9);
  }

  @Test
  void rejectsInvalidSpecification() {
    assertThatThrownBy(() -> SyntheticNamespace.parse("2G")).hasMessageContaining("files=N");
    assertThatThrownBy(() -> SyntheticNamespace.parse("files=1,directories=0"))
        .hasMessageContaining("directories is 0");
  }
}
