package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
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

  @Test
  void memoryDoesNotGrowWithThePinCount() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    PinnedVersions pins = new PinnedVersions(10);
    for (long fileId = 0; fileId < 2_000_000; fileId++) {
      pins.addPin(fileId, 1);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isBetween(1L, 40L << 20);
  }
}
