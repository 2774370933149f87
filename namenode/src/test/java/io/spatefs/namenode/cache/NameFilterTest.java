package io.spatefs.namenode.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NameFilterTest {
  private static final int CAPACITY = 100_000;

  @Test
  void fullFilterContainsEveryAddedNameAndFewOthers() {
    NameFilter filter = new NameFilter(CAPACITY);
    hashNames("added-").forEach(filter::add);

    assertThat(hashNames("added-").filter(filter::mightContain).count()).isEqualTo(CAPACITY);
    assertThat(hashNames("other-").filter(filter::mightContain).count()).isLessThan(CAPACITY / 500);
  }

  private static LongStream hashNames(String prefix) {
    return IntStream.range(0, CAPACITY)
        .mapToObj(index -> new Name((prefix + index).getBytes(StandardCharsets.UTF_8)))
        .mapToLong(NameFilter::hashName);
  }
}
