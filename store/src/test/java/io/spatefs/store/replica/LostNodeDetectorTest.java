package io.spatefs.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.store.StoreStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostNodeDetectorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final LostNodeDetector detector = new LostNodeDetector(Duration.ofMinutes(10));
  private long nowNanos = -77 * SECOND_NANOS;

  private void runPolls(int pollCount, long intervalSeconds, String... answeringAddresses) {
    var node = StoreNodeStatus.newBuilder();
    node.getIdentityBuilder().setShardCount(1);
    var replica = node.addReplicasBuilder();
    List.of("a", "b").forEach(address -> replica.addVotersBuilder().setAddress(address));
    StoreStatus status =
        StoreStatus.fromNodes(
            Maps.toMap(List.of(answeringAddresses), _ -> node.build()), List.of());
    for (int poll = 0; poll < pollCount; poll++) {
      nowNanos += intervalSeconds * SECOND_NANOS;
      detector.observePoll(status, nowNanos);
    }
  }

  @Test
  void nodeIsLostAfterAnUninterruptedSilence() {
    runPolls(600, 1, "a");
    runPolls(1, 1, "a", "b");
    runPolls(600, 1, "a");
    assertThat(detector.getLostAddresses()).isEmpty();

    runPolls(1, 1, "a");
    assertThat(detector.getLostAddresses()).containsExactly("b");

    runPolls(1, 1, "a", "b");
    assertThat(detector.getLostAddresses()).isEmpty();
  }

  @Test
  void pauseOfTheObserverDoesNotCount() {
    runPolls(2, 3_600, "a");

    assertThat(detector.getLostAddresses()).isEmpty();
  }
}
