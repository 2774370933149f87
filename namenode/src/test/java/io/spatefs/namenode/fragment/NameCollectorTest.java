package io.spatefs.namenode.fragment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.wire.EntryRow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameCollectorTest {
  private static final int BASE_PARTITION = 7;

  @Test
  void keepsTheNamesOfTheLargestDirectoryInTheBaseAndSpreadsMostNewOnes() {
    int nameCount = NameCollector.MAX_NAME_COUNT;
    NameCollector names = new NameCollector();
    IntStream.range(0, nameCount)
        .forEach(index -> names.addName(new Name(Ints.toByteArray(index))));
    EntryRow directory =
        EntryRow.newBuilder()
            .setChildPartition(BASE_PARTITION)
            .addAllFragmentPartitions(Fragments.placeFragments(1, BASE_PARTITION, 16, 4096))
            .setBaseFilter(names.encodeFilter())
            .build();

    assertThat(countNamesInBase(directory, 0, nameCount)).isEqualTo(nameCount);
    assertThat(countNamesInBase(directory, nameCount, nameCount + 100_000)).isLessThan(20_000);
  }

  private static long countNamesInBase(EntryRow directory, int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .filter(
            index ->
                Fragments.selectPartition(directory, Ints.toByteArray(index)) == BASE_PARTITION)
        .count();
  }
}
