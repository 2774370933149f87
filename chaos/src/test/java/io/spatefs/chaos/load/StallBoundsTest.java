package io.spatefs.chaos.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallBoundsTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void stallsBeforeAndAfterAFaultAreComparedWithTheirBounds() {
    Stalls stalls = new Stalls();
    long startNanos = System.nanoTime();
    stalls.beginFault("kill_instance").markEnded();
    long faultNanos = System.nanoTime();
    stalls.recordOperation(startNanos - 55 * SECOND, startNanos);
    stalls.recordOperation(faultNanos, faultNanos + SECOND);

    assertThat(StallBounds.listViolations(stalls, Duration.ofMillis(250), Duration.ZERO))
        .containsExactly(
            "kill_instance took 1000 ms; the limit is 600 ms",
            "no_fault took 55000 ms; the limit is 350 ms");
    assertThat(StallBounds.listViolations(stalls, Duration.ofSeconds(2), Duration.ofSeconds(5)))
        .containsExactly("no_fault took 55000 ms; the limit is 8850 ms");
  }
}
