package io.spatefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ContentionDelayTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private long runNanos;
  private long waitNanos;
  private final ContentionDelay delay =
      new ContentionDelay(2 * MILLISECOND, () -> new ContentionDelay.Times(runNanos, waitNanos), 0);

  @Test
  void delayGrowsToItsBoundUnderContentionAndReturnsToZero() {
    assertThat(addSamples(100, 90, 1)).isZero();
    assertThat(addSamples(1, 70, 20)).isBetween(1L, MILLISECOND);
    assertThat(addSamples(20, 70, 20)).isEqualTo(2 * MILLISECOND);
    assertThat(addSamples(100, 20, 20)).isZero();
  }

  private long addSamples(int sampleCount, int runPercent, int waitPercent) {
    long delayNanos = 0;
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += 100 * MILLISECOND;
      runNanos += runPercent * MILLISECOND;
      waitNanos += waitPercent * MILLISECOND;
      delayNanos = delay.updateDelayNanos(nowNanos);
    }
    return delayNanos;
  }
}
