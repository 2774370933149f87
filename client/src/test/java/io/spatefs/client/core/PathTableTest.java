package io.spatefs.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.SpatePath;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PathTableTest {
  private static SpatePath createPath(int index) {
    return SpatePath.parse("/runs/task-" + index);
  }

  @Test
  void keepsEveryValueBelowItsCapacity() {
    var table = new PathTable<Integer>(1 << 17);
    IntStream.range(0, 5_000).forEach(index -> table.put(createPath(index), index));
    table.remove(createPath(0));

    assertThat(table.get(createPath(0))).isNull();
    assertThat(IntStream.range(1, 5_000))
        .allSatisfy(index -> assertThat(table.get(createPath(index))).isEqualTo(index));
  }

  @Test
  void evictsTheLeastRecentlyUsedValues() {
    var table = new PathTable<Integer>(64);
    for (int index = 0; index < 5_000; index++) {
      table.put(createPath(index), index);
      assertThat(table.get(createPath(0))).isZero();
    }

    assertThat(IntStream.range(0, 5_000).filter(index -> table.get(createPath(index)) != null))
        .hasSize(64)
        .contains(4_999);
  }
}
