package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PinnedVersionsTest {
  @Test
  void keepsEveryPinBeyondTheExactCount() {
    PinnedVersions pins = new PinnedVersions(10);
    for (long version : new long[] {7, 5, 6}) {
      LongStream.range(0, 1000).forEach(fileId -> pins.addPin(fileId, version));
    }
    assertThat(LongStream.range(0, 1000).map(pins::getMinVersion)).containsOnly(5L);
    assertThat(LongStream.range(1000, 100_000).map(pins::getMinVersion).max())
        .hasValue(Long.MAX_VALUE);
  }
}
