package io.spatefs.observability;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.ClockOffset;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.store.StoreStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusAssemblerTest {
  @Test
  void reportsEveryOutlyingClockButAClientsAsAProblem() throws IOException {
    FleetStatus fleet =
        FleetStatus.newBuilder()
            .addOutlyingClocks(createOffset(ClockOffset.Source.COORDINATOR, "meta1:7003", -9_000))
            .addOutlyingClocks(createOffset(ClockOffset.Source.CLIENT, "10.0.0.9", 60))
            .build();

    ClusterStatus status =
        new StatusAssembler()
            .assembleStatus(fleet, StoreStatus.fromNodes(Map.of(), List.of()), List.of());
    MetricSet metrics = new MetricSet();
    FleetMetrics.addMetrics(metrics, fleet, status);

    assertThat(status.problems())
        .filteredOn(problem -> problem.contains("clock"))
        .containsExactly(
            "the clock of coordinator meta1:7003 is 9,000 s behind the coordinators' median, and is ignored");
    assertThat(status.toJson()).contains("outlying_clocks", "10.0.0.9");
    assertThat(new String(metrics.toResponse().body(), UTF_8))
        .contains(
            "spate_outlying_clocks{source=\"client\"} 1.0",
            "spate_outlying_clocks{source=\"coordinator\"} 1.0",
            "spate_outlying_clocks{source=\"instance\"} 0.0");
  }

  @Test
  void reportsTokensOnWhichTwoClocksDisagree() {
    FleetStatus fleet = FleetStatus.newBuilder().setWallClockMarginMicros(60_000_000).build();

    assertThat(
            new StatusAssembler()
                .assembleStatus(fleet, StoreStatus.fromNodes(Map.of(), List.of()), List.of())
                .problems())
        .anyMatch(problem -> problem.contains("tokens that expire within 60 s do not work"));
  }

  private static ClockOffset createOffset(ClockOffset.Source source, String address, long seconds) {
    return ClockOffset.newBuilder()
        .setSource(source)
        .setAddress(address)
        .setSeconds(seconds)
        .build();
  }
}
