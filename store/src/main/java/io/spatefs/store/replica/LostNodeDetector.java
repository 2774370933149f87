package io.spatefs.store.replica;

import com.google.common.collect.Maps;
import io.spatefs.store.StoreStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the voters whose node has answered none of this node's polls for a long time. */
final class LostNodeDetector {
  /** A longer time between two polls was a pause of this node, in which it observed nothing. */
  private static final long MAX_POLL_GAP_NANOS = Duration.ofSeconds(5).toNanos();

  private final long delayNanos;
  private Map<String, Long> silentNanosByAddress = Map.of();
  private long lastPollNanos;
  private volatile List<String> lostAddresses = List.of();

  LostNodeDetector(Duration delay) {
    delayNanos = delay.toNanos();
  }

  void observePoll(StoreStatus status, long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - lastPollNanos, MAX_POLL_GAP_NANOS);
    lastPollNanos = nowNanos;
    Map<String, Long> previous = silentNanosByAddress;
    silentNanosByAddress =
        status.shards().stream()
            .flatMap(shard -> shard.getVoterAddresses().stream())
            .filter(address -> !status.nodes().containsKey(address))
            .distinct()
            .collect(
                Collectors.toMap(
                    address -> address,
                    address -> previous.getOrDefault(address, -elapsedNanos) + elapsedNanos));
    lostAddresses =
        List.copyOf(Maps.filterValues(silentNanosByAddress, nanos -> nanos >= delayNanos).keySet());
  }

  /** Thread-safe. */
  List<String> getLostAddresses() {
    return lostAddresses;
  }
}
