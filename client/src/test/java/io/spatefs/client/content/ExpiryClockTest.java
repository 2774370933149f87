package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpiryClockTest {
  private final ExpiryClock clock = new ExpiryClock(100);

  @Test
  void expiresAfterTimeoutWithoutOutage() {
    for (long now = 1000; now < 2000; now += 10) {
      assertThat(clock.recordPass(now)).isEqualTo(now - 100);
    }
  }

  @Test
  void countsOutageAsQuarterOfTimeout() {
    clock.recordPass(1000);
    for (long now = 5000; now <= 5070; now += 10) {
      assertThat(clock.recordPass(now)).isEqualTo(925 + now - 5000);
    }
  }
}
