package io.spatefs.store.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Settings;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PostgresHostTest {
  @Test
  void failedProbeAlsoAnswersTheCallersBehindIt() throws Exception {
    var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    try (silent;
        var host =
            new PostgresHost(
                Settings.DEFAULTS,
                "jdbc:postgresql://127.0.0.1:"
                    + silent.getLocalPort()
                    + "/spate?user=spate&sslmode=disable",
                PostgresServer.SERVING_APPLICATION_NAME)) {
      var first = host.fetchState();
      CompletableFuture<PostgresHost.State> second;
      try (var _ = silent.accept()) {
        second = host.fetchState();
      }
      assertThat(first.join().role()).isEqualTo(PostgresHost.Role.UNKNOWN);
      assertThat(second).isCompletedWithValue(first.join());

      silent.close();
      while (host.fetchState().join().role() == PostgresHost.Role.UNKNOWN) {
        Thread.sleep(10);
      }
    }
  }
}
