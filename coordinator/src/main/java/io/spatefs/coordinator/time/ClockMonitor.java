package io.spatefs.coordinator.time;

import io.spatefs.protocol.control.ClockOffsets;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.FleetClock;
import io.spatefs.protocol.wire.ClockOffset;
import io.spatefs.protocol.wire.ClockOffset.Source;
import io.spatefs.protocol.wire.Renewal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and logs the clocks that are far from the coordinators' median. */
public final class ClockMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);

  /** Messages that were queued during a pause look like a slow clock, but only for a moment. */
  private static final long CONFIRMATION_NANOS = Duration.ofSeconds(1).toNanos();

  /** A client may exit after one request, so it stays listed long enough for a scrape. */
  private static final Duration RETENTION = Duration.ofMinutes(1);

  private static final Duration SERVER_RETENTION = Duration.ofSeconds(3);
  private static final int MAX_CLIENT_COUNT = 20;

  private record Key(Source source, String address) {}

  private static final class Outlier {
    final long firstNanos;
    long lastNanos;
    long offsetSeconds;
    boolean confirmed;

    Outlier(long firstNanos) {
      this.firstNanos = firstNanos;
    }
  }

  private final EventLoop loop;
  private final TimeQuorum time;
  private final Map<Key, Outlier> outliers = new LinkedHashMap<>();

  public ClockMonitor(EventLoop loop, TimeQuorum time) {
    this.loop = loop;
    this.time = time;
  }

  public void recordCoordinator(String address, long wallClockMicros) {
    recordClock(new Key(Source.COORDINATOR, address), wallClockMicros);
  }

  public void recordRenewal(Renewal renewal) {
    if (!renewal.hasReport()) {
      return;
    }
    recordClock(
        new Key(Source.INSTANCE, renewal.getLeaseId().getAddress()), renewal.getWallClockMicros());
    for (ClockOffset client : renewal.getReport().getClientClocksList()) {
      Key key = new Key(Source.CLIENT, client.getAddress());
      if (outliers.containsKey(key) || countClients() < MAX_CLIENT_COUNT) {
        recordClock(key, time.getFleetTimeMicros() + client.getSeconds() * 1_000_000L);
      }
    }
  }

  /** Checks fleet time itself, and forgets the clocks that are no longer reported. */
  public void runCheck() {
    recordClock(new Key(Source.FLEET, ""), time.getFleetTimeMicros());
    long nowNanos = loop.getMonotonicNanos();
    outliers
        .entrySet()
        .removeIf(
            entry ->
                nowNanos - entry.getValue().lastNanos
                    > (entry.getKey().source == Source.CLIENT ? RETENTION : SERVER_RETENTION)
                        .toNanos());
  }

  public List<ClockOffset> listOutliers() {
    return outliers.entrySet().stream()
        .filter(entry -> entry.getValue().confirmed)
        .map(entry -> createOffset(entry.getKey(), entry.getValue()))
        .toList();
  }

  private long countClients() {
    return outliers.keySet().stream().filter(key -> key.source == Source.CLIENT).count();
  }

  private void recordClock(Key key, long micros) {
    long medianMicros = time.getWallClockMicros();
    if (medianMicros == 0 || Math.abs(micros - medianMicros) <= FleetClock.MAX_OFFSET_MICROS) {
      outliers.remove(key);
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    Outlier outlier = outliers.computeIfAbsent(key, _ -> new Outlier(nowNanos));
    outlier.lastNanos = nowNanos;
    outlier.offsetSeconds = Math.round((micros - medianMicros) / 1e6);
    if (!outlier.confirmed
        && (key.source == Source.CLIENT || nowNanos - outlier.firstNanos >= CONFIRMATION_NANOS)) {
      outlier.confirmed = true;
      LOGGER.warn("Outlying clock: {}", ClockOffsets.describeOffset(createOffset(key, outlier)));
    }
  }

  private static ClockOffset createOffset(Key key, Outlier outlier) {
    return ClockOffset.newBuilder()
        .setSource(key.source)
        .setAddress(key.address)
        .setSeconds(outlier.offsetSeconds)
        .build();
  }
}
