package io.spatefs.namenode.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HybridClockTest {
  private final HybridClock clock = new HybridClock(() -> 1_000_000);

  @Test
  void issuesTimesAfterObservedOnes() {
    clock.observePeer(5_000_000);
    assertThat(clock.issueMicros()).isEqualTo(5_000_001);
    assertThat(clock.issueMicros()).isEqualTo(5_000_002);
  }

  @Test
  void clientCannotPushTheClockIntoTheFuture() {
    for (int count = 0; count < 100; count++) {
      clock.observeClient(Long.MAX_VALUE);
    }
    assertThat(clock.readMicros()).isEqualTo(1_050_000);
  }
}
