package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
  private static final int CAPACITY = 100_000;

  @Test
  void fullFilterContainsEveryAddedKeyAndFewOthers() {
    KeyFilter filter = new KeyFilter(CAPACITY);
    createKeys("added-").forEach(filter::add);

    assertThat(createKeys("added-").filter(filter::mightContain).count()).isEqualTo(CAPACITY);
    assertThat(createKeys("other-").filter(filter::mightContain).count())
        .isLessThan(CAPACITY / 500);
  }

  private static Stream<byte[]> createKeys(String prefix) {
    return IntStream.range(0, CAPACITY)
        .mapToObj(index -> (prefix + index).getBytes(StandardCharsets.UTF_8));
  }
}
