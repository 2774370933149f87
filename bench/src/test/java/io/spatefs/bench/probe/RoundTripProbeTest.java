package io.spatefs.bench.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.spatefs.bench.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundTripProbeTest {
  @Test
  void recordsEveryMessageAfterTheWarmUp() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          () -> {
            try {
              RoundTripProbe.serveEchoes(listener);
            } catch (IOException _) {
              // The test closed the listener.
            }
          });
      var server =
          HostAndPort.fromParts(
              listener.getInetAddress().getHostAddress(), listener.getLocalPort());
      Report report =
          RoundTripProbe.measureRoundTrips(
              List.of(server, server), 100, Duration.ofMillis(50), Duration.ofMillis(200));
      assertThat(report.operationCount()).isEqualTo(40);
      assertThat(report.reads().p50Ms()).isPositive().isFinite();
    }
  }

  @Test
  void failsIfTheServerClosesTheConnection() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          () -> {
            try {
              listener.accept().close();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      var server =
          HostAndPort.fromParts(
              listener.getInetAddress().getHostAddress(), listener.getLocalPort());
      assertThatThrownBy(
              () ->
                  RoundTripProbe.measureRoundTrips(
                      List.of(server), 100, Duration.ZERO, Duration.ofMillis(50)))
          .isInstanceOf(IOException.class);
    }
  }
}
