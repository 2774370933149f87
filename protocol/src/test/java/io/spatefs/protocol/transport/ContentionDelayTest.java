package io.spatefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ContentionDelayTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private long waitNanos;
  private final ContentionDelay delay = new ContentionDelay(2 * MILLISECOND, () -> waitNanos, 0);

  @Test
  void delayGrowsToItsBoundUnderContentionAndReturnsToZero() {
    assertThat(addSamples(100, 1)).isZero();
    assertThat(addSamples(1, 20)).isBetween(1L, MILLISECOND);
    assertThat(addSamples(20, 20)).isEqualTo(2 * MILLISECOND);
    assertThat(addSamples(100, 1)).isZero();
  }

  private long addSamples(int sampleCount, int waitPercent) {
    long delayNanos = 0;
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += 100 * MILLISECOND;
      waitNanos += waitPercent * MILLISECOND;
      delayNanos = delay.updateDelayNanos(nowNanos);
    }
    return delayNanos;
  }
}
